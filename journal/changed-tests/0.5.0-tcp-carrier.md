# Tests changed with the TCP carrier

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `StateCipherTest` | Its reference counter starts at 2, and it also tries 4 MiB | The cipher is now GCM's keystream. Format 7 is unreleased. It still requires the very bytes of the JDK's CTR |
| `UnstoredStatesTest` | It passes the limit of 128 MiB that was a constant | The same limit and assertions |
| `SiblingSocketsTest` | It follows the rename to `BareSockets`, and two new arguments | No assertion changed |
| `PeerStreamsTest` | It also opens a stream that brings states ahead, which must get no verdict | It only adds a case |
