# narrow-routes-slow-a-quiet-one

**Open.** **Found by** other seeds of `OneClockTest`, and traced by a second reader (a model). It is slow, and loses nothing.

**How it showed.** Two routes sent backlogs through one link of 4 Mbit/s. A third route was sound, and sent two pings a second. On one seed of 16, its first state of 256 KiB took 660 ms, and the others 50.
If the third route has sent nothing, every seed shows it: about 1.6 s, where [each route's own pace](../filling-the-link.md) took 106 ms. So [one clock](../one-clock.md) brought it.

**Cause.** Two routes that meet a queue prove that it is the uplink's, so the process's one rate falls to theirs. A route escapes that rate only after it has passed their queue, in `Path.onPassedQueue`.
That needs a settled delay, and a datagram that was sent while their queue stood. The pace keeps their queue short, so rare pings can miss it for many seconds.

**Why it is open.** Before it sends, a quiet route cannot tell this from an uplink of 4 Mbit/s, which it would flood. The old pace took that risk. A short burst of probes could tell the two apart, and has not been tried.

**Test.** `OneClockTest.norOneThatHasSentNothing`. The test with pings runs on a fixed seed, on which it passes. `-Dseed=4` fails it.
