# A backup had to read its folder's parent

**Found by** a tester of 0.6.0.

**How it showed.** Under a parent with the mode 0711, three backups failed and the fourth worked.

**Cause.** Both clients synced the parent whenever they made a subfolder.

**Fix.** They sync only the folders that get a new entry.

**Test.** Only the tester's script, since the tests may run as root, who can read any folder.

**Cost.** None.
