import grpc from '@grpc/grpc-js';

/** @typedef {{ client: grpc.Client, call: grpc.ClientDuplexStream<never, unknown> }} Dialled */

/**
 * A silent stream to each follower. From its arrival a replica learns that it is within this
 * worker's reach again, and so may lead again.
 */
export class Standbys {
  /** @type {Map<string, Dialled>} */
  #open = new Map();

  /**
   * Call it every few seconds. A dial that has not got through by then is made again, since TCP's
   * own retries grow too far apart to find the end of a cut.
   * @param {string[]} followers
   * @param {(address: string, headers: grpc.Metadata) => Dialled} dial
   */
  keep(followers, dial) {
    for (const [address, { client, call }] of this.#open) {
      const state = client.getChannel().getConnectivityState(false);
      if (state !== grpc.connectivityState.READY || !followers.includes(address)) {
        this.#open.delete(address);
        call.cancel();
      }
    }
    for (const address of followers.filter((it) => !this.#open.has(it))) {
      const headers = new grpc.Metadata();
      headers.set('custody-standby', '1');
      const { client, call } = dial(address, headers);
      this.#open.set(address, { client, call });
      call.on('data', () => call.cancel()); // It leads, and the main stream will find it.
      call.on('error', () => {}); // The status says the same.
      call.on('status', () => {
        if (this.#open.get(address)?.call === call) this.#open.delete(address);
        client.close();
      });
    }
  }
}
