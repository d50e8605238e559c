CREATE SCHEMA IF NOT EXISTS custody;

-- One row. Every transaction of the sink locks it first and changes it last.
CREATE TABLE custody.ledger (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  format integer NOT NULL,
  -- The sink that owns the ledger, and the term of its leader that wrote last.
  sink text,
  term bigint NOT NULL DEFAULT 0,
  commits bigint NOT NULL DEFAULT 0
);
INSERT INTO custody.ledger (format) VALUES (1);

CREATE TABLE custody.totals (
  jobs bigint NOT NULL,
  steps bigint NOT NULL,
  stale_rejected bigint NOT NULL,
  forks_refused bigint NOT NULL
);
INSERT INTO custody.totals VALUES (0, 0, 0, 0);

CREATE TABLE custody.sites (
  name text PRIMARY KEY,
  -- A TrustRow message.
  trust bytea NOT NULL
);

-- The free space lets a job's row be updated without touching the index.
CREATE TABLE custody.jobs (
  last_step bigint NOT NULL,
  last_sequence bigint NOT NULL,
  job text COLLATE "C" PRIMARY KEY,
  reserved_by text NOT NULL,
  reserve_serial bigint NOT NULL,
  -- 1 if that zone has given the id back.
  released smallint NOT NULL,
  -- A Head message: who may write, and at which epoch. Empty until the job's Create arrives.
  head bytea NOT NULL
) WITH (fillfactor = 80);

CREATE TABLE custody.records (
  position bigint NOT NULL,
  job text COLLATE "C" NOT NULL,
  hash bytea NOT NULL,
  PRIMARY KEY (job, position)
);

-- The unique key refuses a second payment of a step, whatever the sink's rules may say.
CREATE TABLE custody.steps (
  sequence bigint PRIMARY KEY,
  previous_sequence bigint NOT NULL,
  step bigint NOT NULL,
  epoch bigint NOT NULL,
  paid_at timestamptz NOT NULL,
  job text COLLATE "C" NOT NULL,
  zone text NOT NULL,
  worker text NOT NULL,
  UNIQUE (job, step)
);

-- One row for each effect of a step. Rows become visible in the order of the key.
CREATE TABLE custody.payments (
  sequence bigint NOT NULL,
  step bigint NOT NULL,
  amount bigint NOT NULL,
  line integer NOT NULL,
  job text COLLATE "C" NOT NULL,
  payer text NOT NULL,
  payee text NOT NULL,
  currency text NOT NULL,
  reference text NOT NULL,
  PRIMARY KEY (sequence, line)
);
