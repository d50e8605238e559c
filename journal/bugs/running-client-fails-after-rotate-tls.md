# A running client fails just after `rotate-tls`

**Found by** the tester of the core (a model), on real processes of 0.5.0.

**How it showed.** Three of about 700 moves, and a `drain undo`, failed at once with "not from an authority that the federation lists".

**Cause.** A client failed its calls as soon as every replica's certificate was refused. It asks for newer descriptions only once a second.

**Fix.** It first asks up to three other sites, and dials again if the description has changed. So a command with an old federation file now follows a new authority too.

**Test.** `OldFilesTest.aClientLearnsOfANewAuthorityFromAnotherSite`.

**Cost.** With the file of another federation, a command takes up to 5 s to say so.
