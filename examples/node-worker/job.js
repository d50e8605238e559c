/** @import { Step } from './types.js' */

/** Pays a loan off in instalments. Its state is JSON: {"owed": 300, "instalment": 100, "everyMs": 1000}. */
export const kind = 'loan';

/**
 * Returns the step's effects and, unless it is the last, the next state and the delay.
 * @param {Buffer} state
 * @param {number} number
 * @returns {Step}
 */
export function step(state, number) {
  const loan = JSON.parse(state.toString());
  const amount = Math.min(loan.owed, loan.instalment);
  if (!(Number.isSafeInteger(amount) && amount > 0 && loan.everyMs >= 0)) {
    throw new Error('the state needs "owed", "instalment" and "everyMs", as whole numbers');
  }
  const effects = [
    {
      payer: 'borrower',
      payee: 'lender',
      amount,
      currency: 'EUR',
      reference: `instalment ${number}`,
    },
  ];
  const owed = loan.owed - amount;
  return owed === 0
    ? { effects }
    : { effects, state: Buffer.from(JSON.stringify({ ...loan, owed })), delayMs: loan.everyMs };
}
