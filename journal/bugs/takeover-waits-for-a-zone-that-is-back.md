# `custody takeover` never ended if its zone came back

**Trigger.** A zone is cut off, an operator orders its takeover, and a shard hears the zone again before its last job is taken over. Jobs then go on moving to and from the zone.

**Harm.** The manual says that the command lists what is left after 30 s without progress. It ran until it was killed, after 300 s and 150 s in two runs on real processes. With no traffic it would end, but say of each job that "no standby has heard" of the absence, which sends the operator to the off-site log. No payment was affected.

**Cause.** The command counted the zone's jobs each second, and took any count below the one before for progress. The count of a working zone rises and falls.

**Fix.** The command stops waiting once every shard has heard the zone again, and lists its jobs with `z02 is back, and keeps it`. Until then, only a count below all earlier ones is progress. That second rule alone was the first try, and the command still took 62 to 147 s.

**Tests.** Both of `TakeoverCommandTest`'s failed before the fix. On real processes, run `lab/promises/history/run OUT --script blink_zone:z02`. With `cut_zone`, where the heal comes later, the command always ended.
