# K26

**Found by** a reader of the project's own records (a model), in [separate-machines.md](../separate-machines.md#200-zones-did-not-start) and [overload.md](../overload.md#what-is-still-wrong). **It is open.**

**200 zones that start at once never became ready.** We could not run that: it took 15 machines. The records suspect parity for losses that the start itself caused, and that much can be shown small.
With 150 quiet senders on one link, an overflow teaches each a loss of about 10%, and the parity for it keeps the link full. Each sees too few packets to notice. `CodedLinkTest.norDoesOneAmongVeryManyQuietSenders` shows it, and is marked as a known bug. Messages are late by a round trip, and none stalls.

**What failed.** A sender forgot its losses whenever a small message was lost behind a queue. In three cases of 150 senders, what they offered a link of 16 Mbit/s went from 17.4, 12.0 and 18.0 to 14.0, 11.9 and 16.3, and 2 to 8% of messages were still late, where 3 to 11% had been.
That is no cure, and it would take parity from links that really are lossy whenever they have jitter, so we did not keep it.

**Overload is refused only after seconds,** because a call waits for its turn on the loop before it is refused. Nothing is lost, and no process ends. We did not try to change that.
