import type { SessionDefinition } from './generated/custody/v1/Session.js';
import type { Start__Output } from './generated/custody/v1/Start.js';
import type { WorkersDefinition } from './generated/custody/v1/Workers.js';

export type { Effect } from './generated/custody/v1/Effect.js';
export type { JobReport } from './generated/custody/v1/JobReport.js';
export type { Replies__Output as Replies } from './generated/custody/v1/Replies.js';
export type { Requests } from './generated/custody/v1/Requests.js';
export type { Site__Output as Site } from './generated/custody/v1/Site.js';
export type { Stop__Output as Stop } from './generated/custody/v1/Stop.js';
export type { WorkerOrders__Output as WorkerOrders } from './generated/custody/v1/WorkerOrders.js';
export type { WorkerReport } from './generated/custody/v1/WorkerReport.js';
export type { Written__Output as Written } from './generated/custody/v1/Written.js';

/** A Start order, whose state and step advance as the job pays. */
export type Run = Start__Output & { problem?: string };

export type Api = {
  'custody.v1.Workers': WorkersDefinition;
  'custody.v1.Session': SessionDefinition;
};
