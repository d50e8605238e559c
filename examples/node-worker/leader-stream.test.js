import assert from 'node:assert/strict';
import { EventEmitter } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { mock } from 'node:test';
import grpc from '@grpc/grpc-js';
import { LeaderStream } from './leader-stream.js';

const directory = mkdtempSync(join(tmpdir(), 'node-worker-'));
for (const file of ['tls.key', 'tls.crt']) writeFileSync(join(directory, file), '');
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

/** @returns {Promise<boolean[]>} Whether a stream is open before and after a new certificate. */
function opennessAroundRenewal() {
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
        const wasOpen = isOpen;
        writeFileSync(join(directory, 'tls.crt'), 'renewed');
        beat();
        resolve([wasOpen, isOpen]);
      });
      return call;
    });
    const replicas = [{ address: '127.0.0.1:1' }];
    const site = /** @type {any} */ ({ name: 'sink', tlsAuthority: '', replicas });
    void new LeaderStream().keepOpen(directory, () => site, /** @type {any} */ ({}));
  });
}

try {
  assert.deepEqual(await patienceWith('127.0.0.1:1'), [4, 8, 16, 32], 'a slow leader');
  assert.deepEqual(await patienceWith('127.0.0.1:1', '127.0.0.1:2'), [4, 4, 4, 4], 'frozen ones');
  assert.deepEqual(await opennessAroundRenewal(), [true, false], 'a new certificate');
} finally {
  rmSync(directory, { recursive: true });
}
