# Comparisons within records

Two forms of an unseen set compared an item with its previous sibling, and with another list of its record. They cost 400 and 600 task ms a GB.
