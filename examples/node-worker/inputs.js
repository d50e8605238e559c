import { createDecipheriv, createHmac } from 'node:crypto';

/** @import { Context, StepInput } from './types.js' */

const NONCE_BYTES = 12;
const TAG_BYTES = 16;

/**
 * Turns the sink's input for a live job's step into what the job sees.
 * @param {StepInput} input
 * @param {Buffer} salt
 * @returns {Context}
 */
export function decrypt({ step, timeMs, instructions, jobTag }, salt) {
  const key = createHmac('sha256', salt).update('custody-inbox').digest();
  const seen = instructions.filter(({ skipped }) => !skipped);
  const opened = seen.map(({ ciphertext, keyHash, timeMs, answer }) => {
    if (answer) return { timeMs, body: Buffer.alloc(0), answer };
    const cipher = createDecipheriv('aes-256-gcm', key, ciphertext.subarray(0, NONCE_BYTES));
    cipher.setAAD(keyHash);
    cipher.setAuthTag(ciphertext.subarray(-TAG_BYTES));
    const text = cipher.update(ciphertext.subarray(NONCE_BYTES, -TAG_BYTES));
    return { timeMs, body: Buffer.concat([text, cipher.final()]) };
  });
  return { number: step, jobTag, timeMs, instructions: opened };
}
