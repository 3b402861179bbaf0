# A secret that was written as `secret_env`'s value was logged

**Found by.** The review of the release at cb3363e.

**Cause:** the error quoted the variable's name. The errors for `secret_file` and `key_file` quoted the path in the same way.

**Fix:** one reader for secrets, whose errors give the line and the key but never the value.

**Test:** `TestASecretInPlaceOfItsNameIsNotQuoted`. `TestMistakesAtTheDoors` had expected the name, and now expects the key. **Cost:** the operator must look at the line for the path.
