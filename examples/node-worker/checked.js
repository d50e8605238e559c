/** @import { Step } from './types.js' */

const STATE_BYTES = 4 << 20;
const EFFECTS = 1000;
const EFFECT_BYTES = 64 << 10;

/**
 * Calls a step function. It gets a copy of the state, and its result is copied, since a step may be
 * computed or sent again after the job has changed those objects.
 *
 * Throws if the result would be encoded as something else, or in a message that ends its stream.
 * The encoder checks nothing. The sink judges the rest.
 * @template Input
 * @param {(state: Buffer, input: Input) => Step} step
 * @param {Buffer} before
 * @param {Input} input The step's number or, for a live job, its context.
 */
export function checked(step, before, input) {
  const { effects, state, delayMs = 0, untilMs, wakes } = step(Buffer.from(before), input);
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
  if (untilMs !== undefined && !(Number.isSafeInteger(untilMs) && untilMs > 0)) {
    throw new RangeError('an instant must be a whole number of milliseconds since 1970');
  }
  const copy = { effects: effects.map(copyOf), state: state && Buffer.from(state), delayMs };
  return { ...copy, ...(untilMs && { untilMs }), ...(wakes && { wakes }) };
}

/** @param {Step['effects'][number]} effect */
function copyOf({ payer, payee, amount, currency, reference }) {
  return { payer, payee, amount, currency, reference };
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
