import type { Tried } from '../history.js';
import { must } from '../util.js';
import { type Check, quote } from './view.js';

/** A check that holds if each of its trials ended as the manual says. */
export const byTrials = (name: Tried): Check => ({
  name,
  staged: true,
  run: ({ history }) =>
    history.trials
      .filter(({ check, expected, got }) => check === name && quote([expected]) !== quote([got]))
      .map(({ check: _, ...trial }) => quote(trial)),
  doctor({ history }) {
    must(history.trials.find(({ check }) => check === name)).got = 'something else';
  },
});
