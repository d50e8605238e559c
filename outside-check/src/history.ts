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

/** One request and its answer. All times are this machine's clock, which every process shares. */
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
}

export interface Fault {
  what: string;
  /** A link's two sites, a replica's site, or a worker's name. */
  sites: string[];
  from: number;
  to: number;
}

export interface CommandRun {
  what: string;
  expected: number;
  code: number;
  output: string;
}

/** What the sites hold once everything has settled. */
export interface Evidence {
  at: number;
  federation: Federation;
  pages: Answer<'listRecords'>[];
  heads: SinkJob[];
  held: JobInfo[];
  ledger: Payment[];
  exported: string;
  commands: CommandRun[];
}

/** All that the checks may look at. */
export interface History extends Evidence {
  calls: Call[];
  faults: Fault[];
  /** Processes that ended by themselves or logged an error, and waits that never ended. */
  mishaps: string[];
  /** From each move's slot to "done", in the healthy phase of a run at peak. */
  peakHandoffsMs?: number[];
}
