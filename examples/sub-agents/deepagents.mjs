import {RunnableLambda} from '@langchain/core/runnables';
import {MCPAdapter} from '@langchain/mcp-adapters';
import {createDeepAgent} from 'deepagents';

/** Runs a deep agent, which can hand tasks to sub-agents. */
export async function runAgent(session, model, prompt) {
  const {messages} = await invoke(session, model, {messages: [{role: 'user', content: prompt}]});
  return messages.at(-1).content;
}

async function invoke(session, model, state, config) {
  // With this name it takes the place of the built-in sub-agent, which would share its parent's session.
  const subagent = {
    name: 'general-purpose',
    description: 'Does a task, and reports on it.',
    runnable: RunnableLambda.from((state, config) => session.delegate(child => invoke(child, model, state, config))),
  };
  const readgate = new MCPAdapter({servers: {readgate: {url: session.mcp, headers: session.headers}}});
  try {
    return await createDeepAgent({model, tools: await readgate.listTools(), subagents: [subagent]}).invoke(state, config);
  } finally {
    await readgate.close();
  }
}
