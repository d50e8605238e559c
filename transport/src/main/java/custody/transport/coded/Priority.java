package custody.transport.coded;

/** Kinds of bytes. None waits for room in flight that a later kind has taken. */
enum Priority {
  /** Small messages, probes and reports, which never wait for the pace. */
  URGENT,
  PROMPT,
  /** Messages in the background, and bytes that go over TCP. */
  SPARE
}
