# A frozen writer took a trimmed number for the log's end

**Found by** a reader (a model), and shown in a unit test. No release had it.

**How it showed.** A copy of the sink froze as it was about to create a file of the off-site log. Another copy went on, and trimmed the log past that number. The frozen call then created its file, and the copy released a payment that the true log lacked.

**Cause.** A writer trusted its new file if the file before was still there. A second frozen call can create that one again, even with the same bytes.

**Fix.** Trimming first adds a numbered file to `trims/`, which is never deleted. After each append, a writer asks whether the next such file exists. If so, it lists the log, and counts its file only if that is the last. A usual append makes as many calls as before.

**Test.** `ShipperTest.norDoesItIfAnotherFrozenCallBringsBackTheFileBefore`.
