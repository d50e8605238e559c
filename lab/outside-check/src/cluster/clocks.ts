const HOUR_MS = 3_600_000;

/** How far each site's clock is ahead of the machine's. */
export type Skews = Partial<Record<string, number>>;

/** The manual allows a day between any two. The sink, z02 and the operators keep the true time. */
const SKEWS: Skews = { z01: -11 * HOUR_MS, z03: 12 * HOUR_MS };

/** Given the path of libfaketime, it sets whole zones' clocks wrong, and leaves the machine's alone. */
export class Clocks {
  readonly skewsMs: Skews;

  constructor(private readonly library?: string) {
    this.skewsMs = library ? SKEWS : {};
  }

  /** A rotation is hardest on this zone, whose records are dated after it. */
  get ahead(): string | undefined {
    return Object.entries(this.skewsMs).find(([, skewMs = 0]) => skewMs > 0)?.[0];
  }

  environment(site: string): NodeJS.ProcessEnv {
    const skewMs = this.skewsMs[site];
    if (!skewMs) return process.env;
    return {
      ...process.env,
      LD_PRELOAD: this.library,
      FAKETIME: `${skewMs > 0 ? '+' : ''}${skewMs / 1000}`,
      FAKETIME_DONT_FAKE_MONOTONIC: '1',
      // Without these the JVM's timed waits spin, and it finds its start-up caches out of date.
      FAKETIME_FORCE_MONOTONIC_FIX: '0',
      NO_FAKE_STAT: '1',
    };
  }

  /** Puts the times of a drain that a zone told of on the machine's clock. */
  correct(site: string, drain: { startedMs: number; endedMs: number } | null | undefined): void {
    const skewMs = this.skewsMs[site] ?? 0;
    if (drain?.startedMs) drain.startedMs -= skewMs;
    if (drain?.endedMs) drain.endedMs -= skewMs;
  }
}
