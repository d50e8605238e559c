import { type ChildProcess, spawn } from 'node:child_process';
import { once } from 'node:events';
import { closeSync, openSync, readFileSync } from 'node:fs';

/** This process carries every link. If it queued for a core like the others, each would be slow. */
export const NICENESS = '-n5';

/** A replica or a worker, which can be stopped and started again. */
export class Process {
  /** Each time that it ended by itself. */
  readonly crashes: string[] = [];
  private child?: ChildProcess;

  constructor(
    readonly site: string,
    readonly name: string,
    readonly dir: string,
    /** The `custody` command that it next starts with. */
    public program: string,
    private readonly args: string[],
    public federation: string,
    private readonly log: string,
    private readonly env: NodeJS.ProcessEnv,
    readonly address = '',
  ) {}

  start(): void {
    const log = openSync(this.log, 'a');
    const args = [...this.args, `--federation=${this.federation}`];
    const child = spawn('nice', [NICENESS, this.program, ...args], {
      stdio: ['ignore', log, log],
      env: this.env,
    });
    closeSync(log);
    this.child = child;
    child.on('exit', (code, signal) => {
      if (this.child !== child) return;
      this.crashes.push(`${this.name} ended with ${code ?? signal}; see ${this.log}`);
      setTimeout(() => this.start(), 1000);
    });
  }

  logLines(): string[] {
    return readFileSync(this.log, 'utf8').split('\n').filter(Boolean);
  }

  signal(signal: NodeJS.Signals): void {
    this.child?.kill(signal);
  }

  async stop(signal: NodeJS.Signals = 'SIGKILL'): Promise<void> {
    const child = this.child;
    this.child = undefined;
    if (child?.kill(signal)) await once(child, 'exit');
  }
}
