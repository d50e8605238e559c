import { fileURLToPath } from 'node:url';
import { loadPackageDefinition } from '@grpc/grpc-js';
import { loadSync } from '@grpc/proto-loader';
import type { Reply__Output as Reply } from '../generated/custody/v1/Reply.js';
import type { Request } from '../generated/custody/v1/Request.js';
import type { ProtoGrpcType } from '../generated/services.js';

export type { Bundle__Output as Bundle } from '../generated/custody/v1/Bundle.js';
export type { Certificate__Output as Certificate } from '../generated/custody/v1/Certificate.js';
export type { CustodyRecord__Output as CustodyRecord } from '../generated/custody/v1/CustodyRecord.js';
export type { JobInfo__Output as JobInfo } from '../generated/custody/v1/JobInfo.js';
export type { Payment__Output as Payment } from '../generated/custody/v1/Payment.js';
export type { SinkJob__Output as SinkJob } from '../generated/custody/v1/SinkJob.js';
export type { Reply, Request };

export type CallName = NonNullable<Request['call']>;
export type Asked<K extends CallName> = NonNullable<Request[K]>;
export type Answer<K extends CallName> = NonNullable<Reply[K]>;

export interface Site {
  name: string;
  rootKey: string;
  tlsAuthority: string;
  replicas: { number: number; address: string }[];
  retiredRosters?: { version: string; timeMs: string }[];
  revokedKeys?: string[];
}

export interface Federation {
  zones: Site[];
  sink?: Site;
  sinkShards?: Site[];
}

export const checkout = fileURLToPath(new URL('../../../..', import.meta.url));

export const api = (
  loadPackageDefinition(
    loadSync('custody/v1/services.proto', {
      includeDirs: [`${checkout}api/src/main/protobuf`],
      longs: Number,
      bytes: String,
      enums: String,
      defaults: true,
    }),
  ) as unknown as ProtoGrpcType
).custody.v1;
