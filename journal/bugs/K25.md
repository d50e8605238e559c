# K25

**Found by** a reader of the project's own records (a model), in [log-store.md](../log-store.md). It is judged by reading.

**Damage to the log's last batch is dropped like a torn write.** No fix can tell the two apart. A batch that was synced and then damaged, and one whose sync never ended, can leave the very same bytes, and only a later write shows that a sync had ended.
Nothing is lost by it. The [gate](../restart-gate.md) treats every disk as one that may have lost its end, so the replica gets those entries from its peers before it counts. Only a vouch skips that.

Guessing from the bytes, such as calling it damage if no sector is blank, was turned down. A power cut tears all three logs at once, and a wrong guess at two of them would set aside a majority's data.

**An unread damaged block can wait a day.** That is the promise: all rows are checked daily. Until it is read it gives no wrong answer, since every read checks its block.
