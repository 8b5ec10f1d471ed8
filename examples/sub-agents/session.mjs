// A launcher's side of a Readgate session. See docs/conflicts.md.
import {randomUUID} from 'node:crypto';
import {setTimeout as sleep} from 'node:timers/promises';

const tries = 20;

export class Session {
  /** url is that of any node. A token must have the right to reset; the model never sees it. */
  constructor(url, {name = randomUUID(), token} = {}) {
    Object.assign(this, {url, name, token});
    this.base = `${url}/s/${encodeURIComponent(name)}`;
    this.mcp = `${this.base}/mcp`;
    this.headers = token ? {Authorization: `Bearer ${token}`} : {};
  }

  /** Runs a sub-agent in a session of its own, and returns what work returns. Each agent is held to what the other read. */
  async delegate(work) {
    const child = new Session(this.url, {token: this.token});
    await child.#post('fork', {from: this.name});
    try {
      return await work(child);
    } finally { // an error can tell the parent something too
      await this.#post('join', {from: child.name});
    }
  }

  /** Says that the agent now remembers only these shards and listings. Call it between two of its turns. */
  keep(names) {
    return this.#post('reset', {keep: names});
  }

  /** Adds the session's reads to those that are kept for a checkpoint. */
  save(checkpoint) {
    return new Session(this.url, {name: `${this.name}@${checkpoint}`, token: this.token}).#post('fork', {from: this.name});
  }

  /** Gives the session a checkpoint's reads in place of its own. Its keys stay used. */
  async restore(checkpoint) {
    await this.keep([]);
    await this.#post('fork', {from: `${this.name}@${checkpoint}`});
  }

  async #post(route, body) {
    const request = {method: 'POST', headers: {...this.headers, 'Idempotency-Key': randomUUID()}, body: JSON.stringify(body)};
    for (let n = 1; ; n++) {
      const answer = await fetch(`${this.base}/v1/session/${route}`, request).catch(error => ({status: 503, text: () => error.message}));
      const text = await answer.text();
      if (answer.ok) return;
      if (body.from && answer.status === 422 && JSON.parse(text).code === 'not_read') return; // that agent has read nothing, and its name cannot be misspelt here
      if (n === tries || ![429, 503].includes(answer.status)) throw new Error(`Readgate refused a ${route}: ${text}`);
      await sleep(1000);
    }
  }
}
