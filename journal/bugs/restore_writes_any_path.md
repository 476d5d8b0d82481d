# A restore wrote any path that its backup named

A model found this by reading. Whoever has a data key, even a retired one, and can write to the backup's place can forge a backup. A restore then wrote its files wherever their names led, on the machine that has all keys.

**Fix.** A restore refuses a backup with any name that a real one cannot have, or with a node whose name leads out of the directory.

**Test.** `a_backup_can_name_no_key_and_nothing_outside_the_directory`.

A forged backup can still bring its own settings for nodes whose folders are lost, and those name paths too. Signing backups with a key that no node holds would close that.
