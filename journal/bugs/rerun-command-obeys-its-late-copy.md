# rerun-command-obeys-its-late-copy

**Found by** the tester of the core (a model), and for drains by the tester of the clients (a model) too, as late-drain-command-drains-again. Both used only dropped packets.

**How it showed.** A command met a cut just as it sent its call, and exited with 3: "safe to repeat". The operator ran it again, was answered, and went on. The cut healed, and the dead process's kernel sent the first call again.
A job whose create had been refused then existed, and paid 39 steps. A refused move was made. A zone that had been drained and opened again was closed and emptied.

**Cause.** The leader [doubts a call](../final-answers.md) that is old enough to be a copy of one that it has answered. It knows a copy by its content, and each run draws a new request id or drain id. An earlier fix for commands that are run again was tested only with a call that has no id.
Refused moves were not remembered at all, since the log has their outcome. But the log has it by id.

**Fix.** For the Java client, which draws those ids, the leader also remembers answers by the content without them (`RerunCalls`). That includes each refusal after which the move could still be made. Nothing is logged.

**Test.** `RerunCallsTest`. Four of its seven cases failed while the ids were compared.

**Cost.** Each change from the Java client is hashed twice more. A Java client whose call equals one that another has had refused, since it connected, waits one more round trip.

| Turned down | Why |
| --- | --- |
| Ignoring ids for every caller | Doubting a plain gRPC session ends it. Two sessions that both try a refused move again with new ids, as the manual says, would keep ending each other |
| Ids that follow from the command's arguments | A move that was once refused could never be tried again at that epoch |

**Left.** A second run with other arguments is another call, so the first may still take effect, as its error says.

**Its tester.** The tester of the record (a model) found [a gap](late-copy-outwaits-a-rerun-move.md).
