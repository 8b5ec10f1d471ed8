import {Agent, MCPServerStreamableHttp, run, tool} from '@openai/agents';
import {z} from 'zod';

/** Runs an agent of the OpenAI Agents SDK, which can hand tasks to sub-agents. Agent.asTool would share its session. */
export async function runAgent(session, model, prompt) {
  const task = tool({
    name: 'task',
    description: 'Have a sub-agent do a task, and get its report.',
    parameters: z.object({description: z.string()}),
    execute: ({description}) => session.delegate(child => runAgent(child, model, description)),
  });
  const readgate = new MCPServerStreamableHttp({url: session.mcp, name: session.name, requestInit: {headers: session.headers}});
  await readgate.connect();
  try {
    const agent = new Agent({name: 'planner', model, mcpServers: [readgate], tools: [task]});
    return (await run(agent, prompt, {maxTurns: 50})).finalOutput;
  } finally {
    await readgate.close();
  }
}
