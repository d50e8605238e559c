import { createPrivateKey, X509Certificate } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import grpc from '@grpc/grpc-js';
import { Standbys } from './standbys.js';

/** @import { Site } from './types.js' */

const HEARTBEAT_MS = 500;
const SILENT_BEATS = 4;
const MOST_SILENT_BEATS = 128;
const STANDBY_BEATS = 6;
const REDIAL_MS = 100;
const MESSAGE_BYTES = 16 << 20;

/**
 * A stream to a site's leader, opened again whenever it ends or goes silent.
 * @template Out, In
 */
export class LeaderStream {
  /** @type {grpc.ClientDuplexStream<Partial<Out>, In> | null} */
  #call = null;
  #patienceBeats = SILENT_BEATS;
  #lastLeader = '';
  onConnected = () => {};
  /** @type {(message: In) => void} */
  onMessage = () => {};

  get isConnected() {
    return this.#call !== null;
  }

  /**
   * Drops the message if there is no stream.
   * @param {Partial<Out>} message
   */
  send(message) {
    this.#call?.write(message);
  }

  /**
   * @param {string} directory
   * @param {() => Site} describe Called for each dial, since addresses and authorities change.
   * @param {import('@grpc/proto-loader').MethodDefinition<Partial<Out>, never, unknown, In>} method
   */
  async keepOpen(directory, describe, { path, requestSerialize, responseDeserialize }) {
    const standbys = new Standbys();
    let site = describe();
    /** @type {string | undefined} */
    let leader;
    for (let turn = 0; ; turn++) {
      // A replica that knows of no leader names an empty one.
      const named = leader;
      leader = undefined;
      try {
        site = describe();
        const address = named || site.replicas[turn % site.replicas.length].address;
        const certificate = readFileSync(join(directory, 'tls.crt'));
        const secrets = credentials(directory, certificate, site);
        /** @param {string} to */
        const dial = (to, headers = new grpc.Metadata()) => {
          const client = new grpc.Client(to, secrets, {
            'grpc.max_receive_message_length': MESSAGE_BYTES,
            'grpc.enable_http_proxy': 0,
            // Or a new dial would join an earlier one that hangs.
            'grpc.use_local_subchannel_pool': 1,
            // Node refuses an IP address as the server's name.
            'grpc.ssl_target_name_override': site.name,
          });
          const call = client.makeBidiStreamRequest(
            path,
            requestSerialize,
            responseDeserialize,
            headers,
          );
          return { client, call };
        };
        const { client, call } = dial(address);
        const followers = site.replicas.map((it) => it.address).filter((it) => it !== address);
        const status = await this.#serve(
          call,
          address,
          () => isReplaced(directory, certificate),
          () => standbys.keep(followers, dial),
        );
        client.close();
        standbys.keep([], dial);
        leader = status.metadata.get('custody-leader')[0]?.toString();
        console.error(`no stream to ${site.name} at ${address}: ${status.details}`);
      } catch (error) {
        // Such as a file that is being replaced.
        console.error(`cannot dial ${site.name}: ${error}`);
      }
      await sleep(REDIAL_MS);
    }
  }

  /**
   * @param {grpc.ClientDuplexStream<Partial<Out>, In>} call
   * @param {string} address
   * @param {() => boolean} isOutdated The old authority is not revoked while this stream uses it.
   * @param {() => void} keepStandbys
   * @returns {Promise<grpc.StatusObject>}
   */
  async #serve(call, address, isOutdated, keepStandbys) {
    let silentBeats = 0;
    let beats = 0;
    const heartbeats = setInterval(() => {
      if (isOutdated()) return call.cancel();
      const accepted = this.#call === call;
      if (++beats > 4 * this.#patienceBeats && silentBeats === 0)
        this.#patienceBeats = SILENT_BEATS;
      if (accepted && beats % STANDBY_BEATS === 0) keepStandbys();
      if (++silentBeats <= (accepted ? this.#patienceBeats : SILENT_BEATS)) return this.send({});
      // A big message may be on its way, and would begin again on every new stream.
      if (accepted) this.#patienceBeats = Math.min(2 * this.#patienceBeats, MOST_SILENT_BEATS);
      call.cancel();
    }, HEARTBEAT_MS);
    call.on('data', (message) => {
      silentBeats = 0;
      if (this.#call !== call) {
        this.#call = call; // The leader's first heartbeat accepts the stream.
        // If another leads now, the last one's silence was no big message.
        if (address !== this.#lastLeader) this.#patienceBeats = SILENT_BEATS;
        this.#lastLeader = address;
        this.onConnected();
      }
      this.onMessage(message);
    });
    call.on('error', () => {}); // The status says the same.
    const status = await new Promise((resolve) => call.on('status', resolve));
    call.removeAllListeners('data');
    clearInterval(heartbeats);
    this.#call = null;
    return status;
  }
}

/**
 * Whether another certificate is there, with its key.
 * @param {string} directory
 * @param {Buffer} certificate
 */
function isReplaced(directory, certificate) {
  try {
    const present = readFileSync(join(directory, 'tls.crt'));
    const readKey = () => createPrivateKey(readFileSync(join(directory, 'tls.key')));
    return !present.equals(certificate) && new X509Certificate(present).checkPrivateKey(readKey());
  } catch {
    return false; // The stream is of more use than a file that cannot be read.
  }
}

/**
 * A replica is known by its certificate's site and role, not by its host name.
 * @param {string} directory
 * @param {Buffer} certificate
 * @param {Site} site
 */
function credentials(directory, certificate, site) {
  return grpc.credentials.createSsl(
    Buffer.from(site.tlsAuthority),
    readFileSync(join(directory, 'tls.key')),
    certificate,
    {
      checkServerIdentity: (_, { subject }) =>
        subject.O === site.name && subject.OU === 'peer'
          ? undefined
          : new Error(`not a replica of ${site.name}`),
    },
  );
}
