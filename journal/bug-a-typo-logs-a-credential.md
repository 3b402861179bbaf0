# A missing colon put a credential into every relay's log

**Found by** a tester of the promises. A reload of `{username: u, credential SECRET}` logged `unknown key "credential SECRET"`.

**Cause.** YAML reads that as one key with no value, and the message quoted it whole. A comma in an unquoted secret does the same.

**Fix.** Of such a key, a message shows only a first word that could be a key's. A second tester found the same for secrets that begin with `*`, `|` or `>`, which are now left out too.

**Test.** `TestASecretThatATypoHasMadeAKeyIsNotQuoted` and `TestASecretThatBeginsWithASignOfYAMLIsNotQuoted`.
