import type { BankAnswer__Output as BankAnswer } from './generated/custody/v1/BankAnswer.js';
import type { Effect } from './generated/custody/v1/Effect.js';
import type { JobReport } from './generated/custody/v1/JobReport.js';
import type { SessionDefinition } from './generated/custody/v1/Session.js';
import type { Start__Output } from './generated/custody/v1/Start.js';
import type { WorkersDefinition } from './generated/custody/v1/Workers.js';

export type { Effect } from './generated/custody/v1/Effect.js';
export type { JobReport } from './generated/custody/v1/JobReport.js';
export type { Mark__Output as Mark } from './generated/custody/v1/Mark.js';
export type { Peek__Output as Peek } from './generated/custody/v1/Peek.js';
export type { Replies__Output as Replies } from './generated/custody/v1/Replies.js';
export type { Requests } from './generated/custody/v1/Requests.js';
export type { Site__Output as Site } from './generated/custody/v1/Site.js';
export type { StepInput__Output as StepInput } from './generated/custody/v1/StepInput.js';
export type { Stop__Output as Stop } from './generated/custody/v1/Stop.js';
export type { WorkerOrders__Output as WorkerOrders } from './generated/custody/v1/WorkerOrders.js';
export type { WorkerReport } from './generated/custody/v1/WorkerReport.js';
export type { Write } from './generated/custody/v1/Write.js';
export type { Written__Output as Written } from './generated/custody/v1/Written.js';

/** A step's result. A last step has no state. Only a live job may set `untilMs` and `wakes`. */
export type Step = {
  effects: Effect[];
  state?: Uint8Array;
  delayMs?: number;
  untilMs?: number;
  wakes?: boolean;
};

/** What a live job's step sees, beside its state. */
export type Context = {
  number: number;
  /** A payment's id is `${jobTag}-${number}-${line}`, with lines from 1. */
  jobTag: string;
  timeMs: number;
  instructions: { timeMs: number; body: Buffer; answer?: BankAnswer }[];
};

/** A Start order, and what has come of it. */
export type Run = Start__Output & {
  computing?: number;
  /** The order `Wake` aborts this, which ends the present wait or the next. */
  alarm?: AbortController;
  /** When the step that it has yet to pay fell due, by `performance.now()`. */
  dueAtMs?: number;
  confirmed?: Pick<JobReport, 'state' | 'step' | 'dueMs' | 'receipt' | 'position'>;
  failure?: Pick<JobReport, 'problem' | 'publicProblem'>;
};

export type Api = {
  'custody.v1.Workers': WorkersDefinition;
  'custody.v1.Session': SessionDefinition;
};
