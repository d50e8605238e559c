import { setTimeout as sleep } from 'node:timers/promises';

/** @import * as T from './types.js' */

/** The requests that one shard has yet to answer. Lateness alone never causes a copy. */
export class Writes {
  /** @type {Map<number, { resolve: (written: T.Written) => void, isLost: boolean }>} */
  #open = new Map();
  #lastId = 0;
  #highestAnswered = 0;
  #pauseMs;

  constructor(pauseMs = 1000) {
    this.#pauseMs = pauseMs;
  }

  /**
   * Returns the sink's answer, or nothing once it is no longer wanted.
   * @param {(id: number) => void} send
   * @param {() => boolean} isWanted
   */
  async write(send, isWanted) {
    const id = ++this.#lastId;
    const request = { resolve: (/** @type {T.Written} */ _) => {}, isLost: true };
    /** @type {Promise<T.Written>} */
    const reply = new Promise((resolve) => {
      request.resolve = resolve;
    });
    this.#open.set(id, request);
    /** @type {T.Written | undefined} */
    let written;
    for (let sentAfter = id; !written && isWanted(); ) {
      if (request.isLost || this.#highestAnswered > sentAfter) {
        request.isLost = false;
        sentAfter = this.#lastId;
        send(id);
      }
      written = await Promise.race([reply, sleep(this.#pauseMs, undefined)]);
    }
    this.#open.delete(id);
    return isWanted() ? written : undefined;
  }

  onConnected() {
    for (const request of this.#open.values()) request.isLost = true;
  }

  /**
   * @param {number} id
   * @param {T.Written} [written] Absent if the request was refused.
   */
  onReply(id, written) {
    const request = this.#open.get(id);
    if (written) {
      this.#highestAnswered = Math.max(this.#highestAnswered, id);
      request?.resolve(written);
    } else if (request) {
      request.isLost = true;
    }
  }
}
