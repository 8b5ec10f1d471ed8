// Runs each example against the node at READGATE_URL, which must need no token. The model is a script on loopback.
import assert from 'node:assert/strict';
import {randomUUID} from 'node:crypto';
import {once} from 'node:events';
import {createServer} from 'node:http';
import {json} from 'node:stream/consumers';
import {after, describe, test} from 'node:test';
import {createOpenAI} from '@ai-sdk/openai';
import {MemorySaver} from '@langchain/langgraph';
import {ChatOpenAI} from '@langchain/openai';
import {OpenAIProvider, setTracingDisabled} from '@openai/agents';
import * as resumable from './checkpoints.mjs';
import {Session} from './session.mjs';

setTracingDisabled(true);
process.env.LANGSMITH_TRACING = 'false';
const url = process.env.READGATE_URL ?? 'http://127.0.0.1:7400';

// Each agent is a generator, which its prompt names. It yields the tool calls of one turn, and gets their results.
const agents = new Map();
const endpoint = createServer(async (request, response) => {
  const {messages, tools} = await json(request);
  const text = ({content}) => typeof content === 'string' ? content : content.map(part => part.text).join('');
  const agent = agents.get(text(messages.find(m => m.role === 'user')));
  const results = messages.slice(messages.findLastIndex(m => m.role === 'assistant') + 1).map(text);
  const {done, value} = await agent.next(results).catch(error => ({done: true, value: `The script failed: ${error.stack}`}));
  const call = ([name, args]) => {
    const {function: known} = tools.find(t => t.function.name.endsWith(`_${name}`)) ?? tools.find(t => t.function.name === name);
    if (known.parameters.properties.subagent_type) args.subagent_type = 'general-purpose';
    return {id: randomUUID(), type: 'function', function: {name: known.name, arguments: JSON.stringify(args)}};
  };
  const message = done ? {role: 'assistant', content: value} : {role: 'assistant', content: null, tool_calls: value.map(call)};
  response.setHeader('Content-Type', 'application/json');
  response.end(JSON.stringify({
    id: randomUUID(), object: 'chat.completion', created: 1, model: 'script',
    choices: [{index: 0, finish_reason: done ? 'stop' : 'tool_calls', message}],
    usage: {prompt_tokens: 1, completion_tokens: 1, total_tokens: 2},
  }));
}).listen(0, '127.0.0.1');
await once(endpoint, 'listening');
after(() => endpoint.close());

const baseURL = `http://127.0.0.1:${endpoint.address().port}/v1`, apiKey = 'unused';
const models = {
  'openai-agents': await new OpenAIProvider({baseURL, apiKey, useResponses: false}).getModel('script'),
  'vercel-ai': createOpenAI({baseURL, apiKey}).chat('script'),
  'deepagents': new ChatOpenAI({model: 'script', apiKey, configuration: {baseURL}}),
};

function promptFor(script) {
  const prompt = randomUUID();
  agents.set(prompt, script());
  return prompt;
}

const task = script => ['task', {description: promptFor(script)}];
const asOperator = async (shard, body) => (await fetch(`${url}/v1/admin/shard?name=${shard}`, {method: body ? 'PUT' : 'GET', body})).text();
const receiptIn = result => result.match(/receipt\W+([a-z2-7]{16})\b/)?.[1];

for (const [framework, model] of Object.entries(models)) {
  const {runAgent} = await import(`./${framework}.mjs`);
  const play = async script => {
    const session = new Session(url), budget = `${session.name}/budget`, plan = `${session.name}/plan`;
    await asOperator(budget, 'left=900');
    const report = await runAgent(session, model, promptFor(async function* () {
      yield* script({session, budget, plan});
      return 'ok';
    }));
    assert.equal(report, 'ok');
    return {budget: await asOperator(budget), plan: await asOperator(plan)};
  };

  describe(framework, () => {
    test('a sub-agent is held to what its parent read, and recovers without a read', async () => {
      const {plan} = await play(async function* ({budget, plan}) {
        yield [['read', {shard: budget}]];
        const [report] = yield [task(async function* () {
          await asOperator(budget, 'left=300');
          const [rejection] = yield [['write', {shard: plan, content: 'fly'}]];
          assert.match(rejection, /stale_read.*left=300/s);
          yield [['write', {shard: plan, content: 'walk', receipt: receiptIn(rejection)}]];
          return 'planned';
        })];
        assert.match(report, /planned/);
      });
      assert.equal(plan, 'walk');
    });

    test('a parent is held to what its sub-agent read', () => play(async function* ({budget, plan}) {
      yield [task(async function* () {
        yield [['read', {shard: budget}]];
        return 'there is enough';
      })];
      await asOperator(budget, 'left=300');
      assert.match((yield [['write', {shard: plan, content: 'fly'}]])[0], /stale_read/);
    }));

    test('parallel sub-agents lose no update', async () => {
      const {budget} = await play(async function* ({budget}) {
        let reading = 3, allHaveRead;
        const together = new Promise(resolve => allHaveRead = resolve);
        async function* spend() {
          let [seen] = yield [['read', {shard: budget}]];
          if (--reading === 0) allHaveRead();
          await together;
          for (let receipt; !seen.includes('position');) {
            const left = Number([...seen.matchAll(/left=(\d+)/g)].at(-1)[1]);
            [seen] = yield [['write', {shard: budget, content: `left=${left - 200}`, receipt}]];
            receipt = receiptIn(seen);
            if (!receipt && !seen.includes('position')) [seen] = yield [['read', {shard: budget}]]; // the shard has turns
          }
          return 'spent';
        }
        yield [task(spend), task(spend), task(spend)];
      });
      assert.equal(budget, 'left=300');
    });

    test('a compacted memory is held to what it keeps', () => play(async function* ({session, budget, plan}) {
      const dropped = `${budget}-draft`;
      yield [['read', {shard: budget}], ['read', {shard: dropped}]];
      await session.keep([budget]);
      await asOperator(dropped, 'new');
      assert.match((yield [['write', {shard: plan, content: 'fly'}]])[0], /position/);
      await asOperator(budget, 'left=300');
      assert.match((yield [['append', {shard: plan, append: ' first class'}]])[0], /stale_read/);
    }));
  });
}

describe('checkpoints', () => {
  // Runs a script to its end, and then resumes the agent from its first checkpoint whose last message passes a test.
  async function replay(script, isWanted, resumed) {
    const session = new Session(url), saver = new MemorySaver(), shards = {budget: `${session.name}/budget`, plan: `${session.name}/plan`};
    await asOperator(shards.budget, 'left=900');
    const prompt = promptFor(async function* () {
      yield* script(shards);
      return 'ok';
    });
    assert.equal(await resumable.runAgent(session, models.deepagents, saver, {prompt}), 'ok');
    let checkpoint;
    for await (const saved of saver.list({configurable: {thread_id: session.name}})) { // the latest first
      const last = saved.checkpoint.channel_values.messages?.at(-1);
      if (last && isWanted(last)) checkpoint = saved.checkpoint.id;
    }
    agents.set(prompt, (async function* () {
      yield* resumed(shards, yield);
      return 'ok';
    })());
    await agents.get(prompt).next(); // so that it is given the results that the model sees first
    assert.equal(await resumable.runAgent(session, models.deepagents, saver, {checkpoint}), 'ok');
    return asOperator(shards.plan);
  }
  const callsAWriter = message => /write|append/.test(message.tool_calls?.[0]?.name);
  async function* replan({budget, plan}) {
    yield [['read', {shard: budget}]];
    await asOperator(budget, 'left=300');
    assert.match((yield [['write', {shard: plan, content: 'fly'}]])[0], /stale_read/);
    yield [['read', {shard: budget}]];
    assert.match((yield [['write', {shard: plan, content: 'walk'}]])[0], /position/);
  }

  test('a rejected call that is made again is rejected again', async () => {
    assert.equal(await replay(replan, callsAWriter, function* (_, [result]) {
      assert.match(result, /stale_read/);
    }), 'walk');
  });

  test('a new call is held to what the checkpoint remembers, and the agent recovers', async () => {
    assert.equal(await replay(replan, message => message.type === 'tool', function* ({budget, plan}, [remembered]) {
      assert.match(remembered, /left=900/);
      assert.match((yield [['write', {shard: plan, content: 'sail'}]])[0], /stale_read/);
      yield [['read', {shard: budget}], ['read', {shard: plan}]];
      assert.match((yield [['write', {shard: plan, content: 'run'}]])[0], /position/);
    }), 'run');
  });

  test('an accepted call is not applied twice', async () => {
    assert.equal(await replay(function* ({plan}) {
      yield [['append', {shard: plan, append: 'walk'}]];
    }, callsAWriter, function* (_, [result]) {
      assert.match(result, /replayed/);
    }), 'walk');
  });
});
