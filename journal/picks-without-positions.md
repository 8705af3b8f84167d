# Picks without positions
