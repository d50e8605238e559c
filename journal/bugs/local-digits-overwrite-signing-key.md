# local-digits-overwrite-signing-key

**Found by** the tester who tried failures that other projects had reported (a model).

**How it showed.** From a shell with `LANG=ar_SA.UTF-8`, a second `keys add-signing` exited 0 and replaced the key in force on all three replicas. After their restart, moves stalled.

**Cause.** [Names in the locale's digits](local-digits-stop-every-restart.md). `SigningKeys` wrote `٠٠٠٢.key` but counted only ASCII names, so it chose that name again, and the write replaced whatever was there.
The same names also sorted after every ASCII one, so an old key or an old authority could pass for the newest. The tester gave that as a lead, and the tests confirmed it for authorities.

**Fix.** `NumberedFiles` names, counts and orders both kinds of file, by the number's value in any digits. If two share a number, the ASCII one is the newer, since 0.3.0 chose a number only above every ASCII one.
A signing key or root key is now linked into place, which fails if the name is taken.

**Test.** `LocalDigitsTest`, whose four tests failed before the fix.

**Cost.** A directory of keys must be on a file system with hard links.

**Not done.** Renaming the old files would have made two keys collide, so they keep their names. A key that 0.3.0 overwrote is gone; `keys rotate-signing` puts the new one in force.

**The tester of the fix** read it and found nothing, but had no time to run it.
