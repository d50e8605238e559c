# accepting-clocks-postpones-unasked

**Found by** the simulator, in seeds 8525036 and 8573350 of 0.4.1.

**How it showed.** Two of a shard's machines reboot with clocks that are weeks behind, and two of three zones have wrong clocks too. The third machine has counted the outage, but the shard waits for its operator. `clocks accept` then made every schedule later by the outage, without asking.

**Cause.** The zones' votes gave a time from before the outage, and the command went by the earlier of the shard's time and the zones'.

**Fix.** Such a time counts as no confirmation, so the command asks for `--overdue pay` or `--overdue postpone`.

**Test.** `ScheduleTest.acceptingTheClocksPostponesNothingUnasked…`.
