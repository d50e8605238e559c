import assert from 'node:assert/strict';
import { generateKeyPairSync, X509Certificate } from 'node:crypto';
import { EventEmitter } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { mock } from 'node:test';
import { rootCertificates } from 'node:tls';
import grpc from '@grpc/grpc-js';
import { LeaderStream } from './leader-stream.js';

const directory = mkdtempSync(join(tmpdir(), 'node-worker-'));
const oldKey = generateKeyPairSync('ed25519').privateKey;
writeFileSync(join(directory, 'tls.key'), oldKey.export({ type: 'pkcs8', format: 'pem' }));
writeFileSync(join(directory, 'tls.crt'), '');
mock.method(grpc.credentials, 'createSsl', grpc.credentials.createInsecure);
mock.method(console, 'error', () => {});

let beat = () => {};
mock.method(globalThis, 'setInterval', (/** @type {() => void} */ action) => {
  beat = action;
});

/**
 * How many heartbeats each of four streams gets, if each is accepted and then falls silent.
 * @param {string[]} addresses
 * @returns {Promise<number[]>}
 */
function patienceWith(...addresses) {
  /** @type {number[]} */
  const heartbeats = [];
  return new Promise((resolve) => {
    mock.method(grpc.Client.prototype, 'makeBidiStreamRequest', () => {
      let sent = 0;
      let isOpen = true;
      const call = Object.assign(new EventEmitter(), {
        write: () => sent++,
        cancel: () => {
          isOpen = false;
        },
      });
      setImmediate(() => {
        call.emit('data', {});
        while (isOpen) beat();
        if (heartbeats.push(sent) === 4) resolve(heartbeats);
        else call.emit('status', { metadata: new grpc.Metadata() });
      });
      return call;
    });
    const replicas = addresses.map((address) => ({ address }));
    const site = /** @type {any} */ ({ name: 'sink', tlsAuthority: '', replicas });
    void new LeaderStream().keepOpen(directory, () => site, /** @type {any} */ ({}));
  });
}

/** @returns {Promise<boolean[]>} Whether a stream is open as a certificate and its key arrive. */
function opennessAroundRenewal() {
  const key = generateKeyPairSync('ed25519').privateKey;
  mock.method(X509Certificate.prototype, 'checkPrivateKey', key.equals.bind(key));
  return new Promise((resolve) => {
    mock.method(grpc.Client.prototype, 'makeBidiStreamRequest', () => {
      let isOpen = true;
      const call = Object.assign(new EventEmitter(), {
        write: () => call.emit('data', {}),
        cancel: () => {
          isOpen = false;
        },
      });
      setImmediate(() => {
        beat();
        const seen = [isOpen];
        for (const [file, text] of [
          ['tls.crt', rootCertificates[0]],
          ['tls.key', key.export({ type: 'pkcs8', format: 'pem' })],
        ]) {
          writeFileSync(join(directory, String(file)), text);
          beat();
          seen.push(isOpen);
        }
        resolve(seen);
      });
      return call;
    });
    const replicas = [{ address: '127.0.0.1:1' }];
    const site = /** @type {any} */ ({ name: 'sink', tlsAuthority: '', replicas });
    void new LeaderStream().keepOpen(directory, () => site, /** @type {any} */ ({}));
  });
}

/** @returns {Promise<number[]>} How many standbys have been dialled after each few seconds. */
function standbysAroundAHeal() {
  let state = grpc.connectivityState.CONNECTING;
  mock.method(grpc.Channel.prototype, 'getConnectivityState', () => state);
  let dialled = 0;
  return new Promise((resolve) => {
    mock.method(grpc.Client.prototype, 'makeBidiStreamRequest', (/** @type {any[]} */ ...given) => {
      const call = Object.assign(new EventEmitter(), {
        write: () => call.emit('data', {}),
        cancel: () => {},
      });
      if (given[3]?.get('custody-standby').length) {
        dialled++;
        return call;
      }
      setImmediate(() => {
        call.emit('data', {});
        const seen = [1, 2, 3].map((round) => {
          if (round === 3) state = grpc.connectivityState.READY;
          for (let beats = 0; beats < 6; beats++) beat();
          return dialled;
        });
        resolve(seen);
      });
      return call;
    });
    const replicas = [{ address: '127.0.0.1:1' }, { address: '127.0.0.1:2' }];
    const site = /** @type {any} */ ({ name: 'sink', tlsAuthority: '', replicas });
    void new LeaderStream().keepOpen(directory, () => site, /** @type {any} */ ({}));
  });
}

try {
  assert.deepEqual(await patienceWith('127.0.0.1:1'), [4, 8, 16, 32], 'a slow leader');
  assert.deepEqual(await patienceWith('127.0.0.1:1', '127.0.0.1:2'), [4, 4, 4, 4], 'frozen ones');
  assert.deepEqual(await opennessAroundRenewal(), [true, true, false], 'a new certificate');
  assert.deepEqual(await standbysAroundAHeal(), [1, 2, 2], 'a follower that was cut off');
} finally {
  rmSync(directory, { recursive: true });
}
