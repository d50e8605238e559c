import type {
  Answer,
  Asked,
  CallName,
  Federation,
  JobInfo,
  Payment,
  Reply,
  SinkJob,
} from './api.js';
import type { Stint } from './checks/time.js';

export interface Plan {
  jobs: number;
  movesPerSecond: number;
  faultSeconds: number;
  shards: number;
  /** How long to hold 30,000 moves a minute on healthy links first. */
  peakSeconds: number;
  /** Whether to play the scenes that wait for minutes. */
  patient: boolean;
  /** The `custody` command that replaces the one which the cluster starts with. */
  upgradeTo?: string;
  /** Someone else runs the cluster, and harms it for `faultSeconds`. */
  borrowed: boolean;
}

/** One request and its answer. All times are this machine's clock. */
export interface Call<K extends CallName = CallName> {
  name: K;
  site: string;
  /** The certificate that was shown, such as `z01/operator`. */
  as: string;
  asked: Asked<K>;
  answer?: Answer<K>;
  refusal?: Reply['refusal'];
  sentAt: number;
  /** When it was last repeated on a new stream. */
  resentAt: number;
  answeredAt?: number;
  /** What the manual says must come of it, for a call that is wrong on purpose. */
  expect?: string;
  /** The job of another shard that it names on purpose. */
  stray?: string;
  /** If the answer says that an epoch has ended: the job at the sink, read straight afterwards. */
  sinkAfter?: SinkJob;
}

/** The job's epochs that the answer says have ended: those up to this one. */
export function endedBy({ name, asked, answer }: Call): { job: string; epoch: number } | undefined {
  const { job, epoch } = asked as { job: string; epoch?: number };
  const { outcome, retired } = (answer ?? {}) as { outcome?: string; retired?: boolean };
  if (name === 'retireJob' && retired) return { job, epoch: Infinity };
  const hasMoved = name === 'move' && (outcome === 'DONE' || outcome === 'RETURNED');
  return hasMoved ? { job, epoch: Number(epoch) } : undefined;
}

export interface Fault {
  what: string;
  /** A link's two sites, a replica's site, or a worker's name. */
  sites: string[];
  from: number;
  to: number;
}

/** The checks that are judged by trials. */
export type Tried =
  | 'AUDIT_AND_VERIFY_AGREE'
  | 'ONLY_THE_NEXT_STEP_PAYS'
  | 'SINK_JUDGES_EACH_WRITE'
  | 'DIFFERING_REPLAY_PAYS_NOTHING'
  | 'ILL_LEADER_HANDS_OVER'
  | 'BLOCKED_UDP_FALLS_BACK'
  | 'RESTORED_SINK_HALTS'
  | 'LOSSY_LINK_CARRIES_ON'
  | 'LIST_SHOWS_EACH_JOB_ONCE'
  | 'LISTS_ARE_WHOLE_AFTER_A_HEAL'
  | 'NO_SEAL_TO_AN_UNFIT_ZONE'
  | 'SUSPENDED_IS_NOT_AWAITED'
  | 'STATE_IS_ERASED'
  | 'UPGRADE_NEEDS_NO_STOP'
  | 'DRY_RUN_CHANGES_NOTHING'
  | 'HEAL_ALONE_SETTLES'
  | 'SILENT_ZONE_GETS_NO_SEAL'
  | 'DRAIN_TAKES_ORDERS'
  | 'DRAIN_NEEDS_NO_SINK_LINK'
  | 'WORKER_IS_REPLACED'
  | 'LOST_REPLICA_IS_REPLACED'
  | 'NO_REPLICA_IS_LOCKED_OUT'
  | 'WRITTEN_OFF_JOB_NEVER_PAYS'
  | 'STANDBY_TAKES_OVER'
  | 'DEAD_SHARD_STOPS_ONLY_ITS_OWN'
  | 'SHARDS_ARE_ONE_PARTY'
  | 'FAILING_JOB_IS_CONTAINED'
  | 'STATE_GOES_NOWHERE_ELSE'
  | 'STRANGER_GETS_NOTHING'
  | 'HTTP_STATUS_IS_AS_LISTED';

/** One thing that was tried, what the manual says must come of it, and what did. */
export interface Trial {
  check: Tried;
  what: string;
  expected: unknown;
  got: unknown;
  detail?: string;
}

/** What a command was asked. Times are the records' dates, and `until` is just after the period. */
export type Question =
  | { command: 'visits'; jobs: string[]; zones: string[]; from: number; until: number }
  | { command: 'where'; jobs: string[] }
  | { command: 'departures'; zone: string; from: number; until: number }
  | { command: 'transfers' }
  | { command: 'undo'; zone: string; drain: string };

export type Row = Record<string, string | number | boolean>;

/** One run of a command that lists something. */
export type Inquiry<C extends Question['command'] = Question['command']> = Extract<
  Question,
  { command: C }
> & { sentAt: number; answeredAt: number; code: number; rows: Row[]; errors: string };

/** Something that a shard listed, and which shard that was. */
export type Listed<T> = T & { shard: string };

/** What the sites hold once everything has settled. */
export interface Evidence {
  at: number;
  federation: Federation;
  pages: Answer<'listRecords'>[];
  zones: Answer<'getZone'>[];
  forksRefused: number;
  shards: string[];
  /** Each shard's own total, from before its ledger was read. */
  paymentsCounted: Record<string, number>;
  heads: Listed<SinkJob>[];
  held: JobInfo[];
  ledger: Listed<Payment>[];
  exported: string;
  /** The lines of `custody lineage departures` for one zone, in all and in a period, and of `where` for one time. */
  departures: { zone: string; from: number; until: number; lines: string }[];
  whereabouts: { at: number; jobs: string[]; lines: string; code: number };
  /** The lines of `custody lineage visits` for the same jobs. */
  visits: string;
}

/** All that the checks may look at. */
export interface History extends Evidence {
  plan: Plan;
  calls: Call[];
  faults: Fault[];
  trials: Trial[];
  inquiries: Inquiry[];
  /** Empty if every process had the client's clock. */
  stints: Stint[];
  /** By process, how far ahead `--skew` set its clock. */
  skewsMs: Record<string, number>;
  /** What each process wrote, line by line. */
  logLines: string[];
  /** Processes that ended by themselves, and waits that never ended. */
  mishaps: string[];
  /** From each move's slot to "done", in the healthy phase of a run at peak. */
  peakHandoffsMs?: number[];
}
