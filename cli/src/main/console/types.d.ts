// What ConsoleServer sends. The API's 64-bit numbers arrive as strings.

type Count = string;

interface Reading {
  name: string;
  time_ms: number;
  replicas: Replica[];
  zone?: ZoneInfo;
  sink?: SinkInfo;
  transfers: Transfer[];
  drains: Drain[];
  problems: Problem[];
  stopped: boolean;
  awaits_its_jobs: boolean;
  forgotten?: { count: number; first: string[] };
  absences: Record<string, { standbys: string[]; requested_by: string }>;
  write_off?: WriteOff;
}

interface SinkInfo {
  jobs: Count;
  payments: Count;
  stale_rejected: Count;
  forks_refused: Count;
  halted: string;
  awaiting: string;
  lateness?: Histogram;
  offsite?: Offsite;
  database?: { sequence: Count };
  delivery?: { through: Count; lag_ms: Count; delayed_jobs: Count };
  recovery?: { steps_in_doubt: Count };
}

interface Histogram {
  bounds_ms: Count[];
  counts: (Count | number)[];
}

interface Offsite {
  begun: boolean;
  sequence: Count;
  lag_ms: Count;
  problem: string;
  backup_time_ms: Count;
  backup_age_ms: Count;
}

interface WriteOff {
  zone: string;
  is_final: boolean;
  text: string;
  stranded?: { count: number; first: string[] };
}

interface Problem {
  kind: string;
  severity: "FAILING" | "WARNING";
  text: string;
}

interface Replica {
  number: number;
  address: string;
  info?: ReplicaInfo;
  error: string;
  distrusted: boolean;
}

interface ReplicaInfo {
  role: string;
  waiting_for: string;
  term: Count;
  applied_index: Count;
  suspended: number[];
  data_bytes: Count;
  disk_free_bytes: Count;
  carriers: Carrier[];
}

interface Carrier {
  site: string;
  why_grpc: string;
  round_trip_ms: number;
  loss: number;
}

interface ZoneInfo {
  held: Count;
  running: Count;
  failed: Count;
  disputed: Count;
  out_of_place: Count;
  stranded: Count;
  unsettled: Count;
  oldest_unsettled_ms: Count;
  closed: boolean;
  sink_reachable: boolean;
  policy?: { version: Count; enter: string; leave: string; stay: string };
  workers: ZoneWorker[];
  links: Link[];
  handoff_p50_ms: number;
  handoff_p99_ms: number;
  protection?: Protection;
}

interface Protection {
  protected_jobs: Count;
  waiting_jobs: Count;
  forbidden_jobs: Count;
  standbys: { zone: string; copies: Count; problem: string; shortfall: string }[];
}

interface ZoneWorker {
  id: string;
  kinds: string[];
  running: Count;
  used_bytes: Count;
  room_bytes: Count;
  overdue_ms: Count;
  overdue_job: string;
  refused_kinds: string[];
  avoided_kinds: string[];
}

interface Link {
  zone: string;
  silent: boolean;
  closed: boolean;
  written_off: boolean;
  emptied: boolean;
  unfit: string;
  round_trip_ms: number;
  unsettled: Count;
  handoff?: Histogram;
  waiting: Count;
  admitted: Count;
  returned: Count;
}

interface Drain {
  info: {
    plan: { id: string; reason: string; per_minute: number; to: string[] };
    state: string;
    total: Count;
    moved: Count;
    left: Count;
    started_ms: Count;
    progress?: { jobs_per_second: number; bytes_per_second: Count; left_ms?: Count; limit: string };
  };
  reasons: { text: string; count: number; first: string[] }[];
}

interface Transfer {
  job: string;
  to: string;
  age_ms: Count;
  reason: string;
  waiting_for: string;
  unsealed: boolean;
}

interface Lineage {
  job: string;
  status: "VERIFIED" | "INCOMPLETE" | "BROKEN" | "UNKNOWN_JOB";
  problem: string;
  stranded_by: string;
  place: string;
  trouble: string;
  caveats: string[];
  checked_ms: number;
  kind: string;
  labels: string;
  records: Entry[];
}

interface HistoryRow {
  step: number;
  time_ms: number;
  event: "instruction" | "step" | "payment" | "skipped" | "waiting";
  number: number;
  id: string;
  from: string;
  to: string;
  amount: number | string;
  currency: string;
  text: string;
  note: string;
}

interface Entry {
  position: number;
  type: "CREATE" | "SEAL" | "ADMIT" | "ABORT" | "RETURN" | "REASSIGN" | "RETIRE" | "TAKEOVER";
  zone: string;
  peer: string;
  epoch: number;
  time_ms: number;
  requested_by: string;
  reason: string;
  labels: string;
  hash: string;
  signatures: number;
  mark: "" | "false branch" | "not at the sink";
}

// What the page works out.

interface Flow {
  from: string;
  to: string;
  perMinute: number;
  silent: boolean;
}

interface Moment {
  sites: Reading[];
  flows: Flow[];
  hasRates: boolean;
  movesPerMinute: number;
  paymentsPerSecond: number;
  worstP99Ms: number;
  /** By shard, of the steps that it paid in the last minute. */
  lateness: Map<string, Histogram | undefined>;
  unsettled: number;
}

type Child = Node | string | false | undefined | Child[];
type Attributes = Record<string, string | number>;
