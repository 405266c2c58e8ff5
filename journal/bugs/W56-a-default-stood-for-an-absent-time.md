# W56: an absent proto2 time landed in 1970

- **Found by:** an independent tester, which was a model.
- **How it showed:** `optional int64 ts = 1 [default = 0]` gave a row of 1970, and a default passed `required`.
- **Cause:** a declared default was taken wherever the field was absent.
- **Fix:** a time and a required column take only a value that was sent. Other columns keep the declared default, as Protobuf's own readers give it, and the manual now says so.
- **Test:** `ProtobufRecordTest.aDeclaredDefaultIsNoTimeAndDoesNotPassRequired`. Other tests of that class had leaned on a default time, and now send one.
- **Cost:** such records are rejected.
