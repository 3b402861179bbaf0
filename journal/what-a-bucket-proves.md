# What a bucket's replies prove

Three faults came from stores other than SeaweedFS.

**An error with status 200** was read by minio-go as an empty listing, so a whole recording was `incomplete`. The guard knew only HTML, and a list of bad replies has no end.
A reply must now be the document that was asked for. A loss is believed only from a listing that has the `recording.json` just read, and a recording that the ledger knows is read whatever the listing says.

**A long name.** Escaping makes three bytes of one, and MinIO takes 255 for a folder. Base32 fits any name of 128 bytes, also where case is ignored.
Asking the store which form it takes was not chosen, since a bucket can be copied to another store. For a long name a relay lists the parent folder by the name's first half, which any store takes, and so finds what an earlier release began. That is one more request for each object of such a meeting.

**A store that refuses `If-None-Match`** kept nothing, and the status was well. To do without the condition would let two holders overwrite each other. So any upload that has failed for 10 s fails the status, with the store's words.
