// A LangGraph agent that can be resumed from any checkpoint. Its session's reads are saved and restored with its memory.
import {MCPAdapter} from '@langchain/mcp-adapters';
import {createAgent, createMiddleware} from 'langchain';

/**
 * Starts an agent with a prompt, or with none resumes it: from the checkpoint that has an ID, or else from its last.
 * The session's name is also the thread's, and an earlier run of it must have stopped. saver is any checkpointer.
 */
export async function runAgent(session, model, saver, {prompt, checkpoint}) {
  const config = {
    configurable: {thread_id: session.name, checkpoint_id: checkpoint},
    durability: 'sync', // or the next step could replace a read before the checkpoint has it
  };
  const saved = await saver.getTuple(config);
  if (saved) await session.restore(saved.checkpoint.id);
  else if (checkpoint) throw new Error(`There is no checkpoint ${checkpoint}`);
  const readgate = new MCPAdapter({servers: {readgate: {url: session.mcp, headers: session.headers}}});
  try {
    const agent = createAgent({model, tools: await readgate.listTools(), middleware: [keys], checkpointer: savingReads(saver, session)});
    const {messages} = await agent.invoke(prompt ? {messages: [{role: 'user', content: prompt}]} : null, config);
    return messages.at(-1).content;
  } finally {
    await readgate.close();
  }
}

// A call that is made again after a resume has the same key, and so gets its first outcome.
const keys = createMiddleware({
  name: 'IdempotencyKeys',
  wrapToolCall(request, handler) {
    const {toolCall, tool, state} = request;
    if (!tool?.schema.properties.idempotency_key) return handler(request);
    const turn = state.messages.findLast(message => message.type === 'ai'); // some models number their calls anew in each
    return handler({...request, toolCall: {...toolCall, args: {...toolCall.args, idempotency_key: `${turn.id}.${toolCall.id}`}}});
  },
});

// The reads are saved first, so that no memory is ever stored without them.
function savingReads(saver, session) {
  return Object.assign(Object.create(saver), {
    async put(config, checkpoint, ...rest) {
      await session.save(checkpoint.id);
      return saver.put(config, checkpoint, ...rest);
    },
    // A resume keeps the results of those parallel calls that had ended.
    async putWrites(config, ...rest) {
      await session.save(config.configurable.checkpoint_id);
      return saver.putWrites(config, ...rest);
    },
  });
}
