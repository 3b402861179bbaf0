# `office add` printed an entry that made the cluster file invalid

**Found by** a tester of the operator's tools, with `--name 'New York'`.

**Cause.** Only the file's reader checked the name.

**Fix.** The command applies the same check before it writes a credential.

**Test.** `TestOfficeAddRefusesANameThatTheFileWouldRefuse`.
