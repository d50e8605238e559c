CREATE SCHEMA IF NOT EXISTS custody;

CREATE TABLE IF NOT EXISTS custody.steps (
  sequence bigint PRIMARY KEY,
  previous_sequence bigint NOT NULL,
  step bigint NOT NULL,
  epoch bigint NOT NULL,
  paid_at timestamptz NOT NULL,
  job text COLLATE "C" NOT NULL,
  zone text NOT NULL,
  -- Empty for a step in doubt, which has no effects.
  worker text NOT NULL,
  -- How many rows it has in `payments`. Releases before 0.4.1 leave it null.
  lines integer,
  UNIQUE (job, step)
);

-- One row for each effect of a step. Rows become visible in the order of the key.
CREATE TABLE IF NOT EXISTS custody.payments (
  sequence bigint NOT NULL,
  step bigint NOT NULL,
  amount bigint NOT NULL,
  line integer NOT NULL,
  job text COLLATE "C" NOT NULL,
  payer text NOT NULL,
  payee text NOT NULL,
  currency text NOT NULL,
  reference text NOT NULL,
  -- The bank's idempotency key. It is null in rows that were written before this column was added.
  id text COLLATE "C",
  PRIMARY KEY (sequence, line)
);

-- One row, which changes in the same transaction as the rows that it counts.
CREATE TABLE custody.feed (
  only_row boolean PRIMARY KEY DEFAULT true CHECK (only_row),
  format integer NOT NULL,
  -- The last step in the tables.
  sequence bigint NOT NULL,
  -- A Mark message that covers it. Empty until a sink has taken the database for its own.
  mark bytea NOT NULL
);
INSERT INTO custody.feed (format, sequence, mark)
SELECT 2, coalesce(max(sequence), 0), '' FROM custody.steps;
