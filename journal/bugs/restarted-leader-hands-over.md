# Needless handover

A sink replica leads just after it has restarted. Callers took 3.6 s to reach it, so it gave up the lead.

It stopped a script's set-up in one run of four. By reading, callers held stale QUIC connections.

It is open. No fix has landed, and it has no test.
