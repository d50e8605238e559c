# A late copy of a reservation takes an id that was given back

**Found by** a tester of the core (a model), by reading. It was shown in a test, and not on real processes.

**How it shows.** A zone reserves an id and gives it back, and so does a second zone. A late copy of the first reservation then takes it again. No job is made and nothing is paid, but only the first zone can create it.

**Cause.** An id's row keeps only its last zone's serial.

**Fix.** The sink's leader remembers each zone's last release, and refuses an older reservation of an unused id that another zone had last. Keeping a serial for each zone in the row would have changed what an entry does.

**Test.** `LateReservesTest`, whose first case failed before the fix.

**Cost.** A reservation that a release overtook is sent again, 250 ms later.

It missed [a deposed leader's reservation](deposed-leader-holds-an-id.md).
