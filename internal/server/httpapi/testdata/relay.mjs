// Does what relay.py does, with fetch or with Node's http module.
import http from "node:http";
import https from "node:https";
import readline from "node:readline";
import { text } from "node:stream/consumers";

const modules = { "http:": http, "https:": https };
for (const module of [http, https]) module.globalAgent = new module.Agent({ keepAlive: true });

const senders = {
  async fetch(method, url, body) {
    const answer = await fetch(url, { method, body });
    return [answer.status, await answer.text()];
  },
  async http(method, url, body) {
    const answer = await new Promise((resolve) => modules[new URL(url).protocol].request(url, { method }, resolve).end(body));
    return [answer.statusCode, await text(answer)];
  },
};

for await (const line of readline.createInterface({ input: process.stdin })) {
  const [method, url, body] = line.split(" ");
  const [status, content] = await senders[process.argv[2]](method, url, body || undefined);
  console.log(`${status} ${content.split("\n")[0]}`);
}
