# Keeping hot columns in memory

**The question for a cluster.** This machine has far more memory than disk, and its limits aren't ours to set. On a VM of 4 GB whose cache holds a quarter of what it stores, with a disk of 250 MiB/s and 3,000 IOPS:
how much do an ingest and text searches push out, and does dropping their older bytes help?
