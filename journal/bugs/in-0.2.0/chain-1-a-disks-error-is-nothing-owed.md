# chain-1: a disk's error was taken for nothing owed

Found by reading `bridge/owed.rs`.

**How it showed.** A bridge that could not look at its file of owed retractions started as if there were none, so a plant's NOT isolated was lost.

**Cause.** `Path::exists` is false on any error.

**Fix.** Only the disk's own word that there is no such file counts. After any other error each of the bridge's turbines is retracted, as for a damaged file.

**Test.** `a_folder_that_gives_an_error_may_have_a_note_of_every_turbine`.

**Cost.** A bridge that may not enter its `--notes` retracts at each start.
