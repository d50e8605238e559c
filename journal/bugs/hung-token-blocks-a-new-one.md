# hung-token-blocks-a-new-one

**Found by** reading (a model), as what [an earlier fix](four-assumptions-about-libraries.md) had left.

Some PKCS#11 libraries look for tokens only when they are initialized. The standard forbids finalizing a library while a call is in it. So while one token hangs, a new one in such a library needs a restart of that replica. The zone's other replicas sign meanwhile.

**This needs a feature:** running the library in a process of its own, which could be killed. Nothing can end a native call inside the replica's process.
