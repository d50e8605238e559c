/** @import { Step } from './types.js' */

const STATE_BYTES = 4 << 20;
const EFFECTS = 1000;
const EFFECT_BYTES = 64 << 10;

/**
<<<<<<< HEAD
 * Calls a step function. It gets a copy of the state, and its result is copied, since a step may be
 * computed or sent again after the job has changed those objects.
 *
 * Throws if the result would be encoded as something else, or in a message that ends its stream.
 * The encoder checks nothing. The sink judges the rest.
 * @param {(state: Buffer, number: number) => Step} step
 * @param {Buffer} before
 * @param {number} number
 */
export function checked(step, before, number) {
  const { effects, state, delayMs = 0 } = step(Buffer.from(before), number);
=======
 * Throws if the step would be encoded as something else, or in a message that ends its stream. The
 * encoder checks nothing. The sink judges the rest.
 * @param {Step} step
 */
export function checked(step) {
  const { effects, state, delayMs = 0, untilMs = 1 } = step;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  const texts = effects.flatMap((it) => [it.payer, it.payee, it.currency, it.reference ?? '']);
  if (!effects.every((it) => isWhole(it.amount))) {
    throw new TypeError('an amount must be a whole number, in the minor unit');
  }
  if (!texts.every((text) => typeof text === 'string' && text === wellFormed(text))) {
    throw new TypeError("an effect's text must be a string, with no half of a character");
  }
  if (effects.length > EFFECTS || Buffer.byteLength(texts.join('')) > EFFECT_BYTES) {
    throw new RangeError('a step may have 1,000 effects, of 64 KiB together');
  }
  if (state != null && !(state instanceof Uint8Array && state.length <= STATE_BYTES)) {
    throw new TypeError('a state must be a Buffer of at most 4 MiB');
  }
  if (!(typeof delayMs === 'number' && delayMs >= 0 && delayMs <= Number.MAX_SAFE_INTEGER)) {
    throw new RangeError('a delay must be a number that is not negative');
  }
<<<<<<< HEAD
  return { effects: effects.map(copyOf), state: state && Buffer.from(state), delayMs };
}

/** @param {Step['effects'][number]} effect */
function copyOf({ payer, payee, amount, currency, reference }) {
  return { payer, payee, amount, currency, reference };
=======
  if (!(Number.isSafeInteger(untilMs) && untilMs > 0)) {
    throw new RangeError('an instant must be a whole number of milliseconds since 1970');
  }
  return step;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
}

/** @param {unknown} amount */
function isWhole(amount) {
  return typeof amount === 'string' ? /^-?\d{1,18}$/.test(amount) : Number.isSafeInteger(amount);
}

/**
 * Replaces each half of a surrogate pair, which UTF-8 cannot hold.
 * @param {string} text
 */
export function wellFormed(text) {
  return Buffer.from(text).toString();
}
