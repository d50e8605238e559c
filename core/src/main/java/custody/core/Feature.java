package custody.core;

/** What a format added. A site may use a feature once its {@link Format} has it. */
public enum Feature {
  /** A zone remembers which of its records the sink refused, and has rows for jobs' sizes. */
  REFUSED_BRANCHES(4),

  /** The off-site log, and the entries that say which log a shard uses and how far it has got. */
  OFFSITE_LOG(5),

  /** A shard keeps its own calendar, and stores due times by it. */
  CALENDAR(5),

  /** A zone logs that it was restored from a backup, and keeps what shows that of its peers. */
  RESTORE_CHECK(5),

  /** A zone is declared lost before its write-off is final. */
  STAGED_WRITE_OFFS(5),

  /** A zone keeps the newest mark from each worker and relay apart. */
  MARKS_BY_SOURCE(6),

  /** A Seal can be found by the date of its verdict. */
  VERDICT_DATES(6),

  /** A drain logs how long it has been idle, so that an election does not renew its patience. */
  DRAIN_IDLENESS(6),

  /** A restored zone gives a job another worker within its epoch, and so signs nothing. */
  KEPT_EPOCHS(6),

  /** A zone's run on a backup leaves no trace that would keep its original disks from returning. */
  ORIGINAL_DISKS(6),

  /** A shard retires a zone's roster only once it has all that the zone signed under it. */
  STAGED_ROTATION(6),

  /** A shard serves only once it has an off-site log, or its operator has chosen to go without. */
  REQUIRED_LOG(6),

  /** A shard logs its measures of its zones' clocks, and which replica each process is. */
  CLOCK_NOTES(6),

  /** A shard logs how long each zone has been silent, so that an election does not renew that. */
  LOGGED_SILENCE(6),

  /** A shard notes the jobs that a write-off strands after it is final. */
  GROWN_LISTS(6),

  /** A shard keeps when each job's id was reserved, and when the job was retired. */
  JOB_DATES(6),

  /** An off-site log's files say which log they are of, and where its last decision is. */
  LOG_IDS(6),

  /** A shard logs its archive's label, and the files whose loss an operator has accepted. */
  ARCHIVE_LABELS(6),

  /** Zones keep copies of each other's jobs. */
  STANDBYS(7),

  /** A standby takes over the jobs of a zone that is absent. */
  TAKEOVERS(7),

  /** A restored zone catches up with the sink, and signs again. */
  ZONE_RECOVERY(7),

  /** A shard keeps a zone's largest checkpoint from before its last change of keys, too. */
  EARLIER_CHECKPOINTS(7),
  /** A Create has a hash of its job's salt, so a state can be told from that of a lost job. */
  SALT_TAGS(7),
  /** A destroyed shard is rebuilt from its off-site log, which it also trims. */
  SINK_RECOVERY(7),

  /** The sink keeps each record that it takes, and signs the heads in an export. */
  RECORDS_AT_SINK(7),

  /** Jobs take instructions and queries, and can be paused. */
  LIVE_JOBS(7),

  /** The sink tags each new job, and keeps the place and the answers of {@code custody deliver}. */
  DELIVERY(7),

  /** A kind of job has versions, and a zone runs only the code that it has accepted. */
  CODE_VERSIONS(7),

  /** A large state stays in the log's files, and the rows point to it. */
  LARGE_STATES(7),

  /** A drain's Seal names a large state that the sender does not log. */
  UNSTORED_SEALS(7),

  /** One command assigns many jobs to a worker. */
  BULK_ASSIGNMENT(7),

  /** A drain sends large states ahead, encrypted, and stops their jobs last. */
  STATES_AHEAD(7),

  /** The sink asks the zones for the records of which it has only the hashes. */
  OLD_RECORDS(8),

  /** A zone stores each kind's first build, and knows a build by all that its jobs can read. */
  PINNED_BUILDS(8),

  /** A live job's instants do not come sooner when the sink's clocks are set forward. */
  COUNTED_INSTANTS(8),

  /** A shard stores where in its log it last changed what it knows of each site. */
  SITE_CHANGES(8),

  /** A shard believes the replay of a step in doubt only as far as a hash proves it. */
  PROVEN_REPLAYS(8),

  /** A site keeps what a written-off zone's root key last signed, and hands it out. */
  LOST_ZONES_KEYS(8),

  /**
   * A shard notes each zone's latest date, and gives a second date to recoveries and standby notes.
   */
  SECOND_DATES(8),

  /** A live job that sleeps may take any part of its inbox in a step. */
  SPLIT_INBOXES(8),

  /** After an import from its database, a shard holds the jobs whose skips it may have lost. */
  CHECKED_INBOXES(8),

  /** A zone logs that it will retire a job that it has paused for that. */
  RETIRE_WISHES(8),

  /** A shard stores the size of each inbox where a restart finds it. */
  STORED_INBOX_SIZES(8),

  /** A zone limits its unfinished drains, undos and evictions apart. */
  DRAIN_LIMITS_APART(8),

  /** A zone honours senders, and tells its peers which. */
  SENDERS(7),
  /** A drain counts bytes, and can be undone. */
  DRAIN_UNDO(7),

  /** A standby takes a job over though a recovered sink has lost the job's visit to it. */
  LOST_VISITS(8),

  /** A Takeover names the operator who ordered it. */
  NAMED_TAKEOVERS(8),

  /** A zone that is declared lost is absent even if it names no standby. */
  BARE_ABSENCES(8),

  /** A sender keeps a state for the receiver's standby even if it names no standby itself. */
  KEPT_FOR_RECEIVERS(8),

  /** A zone logs its drains' canaries, so that an election hides none. */
  LOGGED_CANARIES(8);

  private final int format;

  Feature(int format) {
    this.format = format;
  }

  /** The first format that has it. */
  public int format() {
    return format;
  }
}
