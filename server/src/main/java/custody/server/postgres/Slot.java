package custody.server.postgres;

/** Names one of a job's records by its position, or one of its steps. */
record Slot(String job, long number) {}
