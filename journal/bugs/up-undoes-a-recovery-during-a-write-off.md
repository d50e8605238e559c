# up-undoes-a-recovery-during-a-write-off

**Found by** the tester of the console (a model), in three runs of three. Rank 2.

**How it showed.** A write-off was waiting for a stopped zone. `custody up` started that zone, and the lost one too. It was silent for 210 s, gave up, and stopped what it had started.

**Cause.** `up` skipped only the zones that the federation file notes, and that file notes only final write-offs. No zone hears one that is declared lost, so the cluster never looked ready.

**Fix.** `up` waits for the shards first, and learns from them which zones they have given up. It does not wait for those, stops the processes that it started there, and names the command that finishes the write-off.

**Turned down.** Starting the zones only once the sink has answered would slow every `up` by an election.

**Test.** The end of `ConsoleAlarmsIT.aLossThatIsNotFinal…`.
