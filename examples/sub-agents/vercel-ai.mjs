import {createMCPClient} from '@ai-sdk/mcp';
import {generateText, stepCountIs, tool} from 'ai';
import {z} from 'zod';

/** Runs an agent of the Vercel AI SDK, which can hand tasks to sub-agents. */
export async function runAgent(session, model, prompt) {
  const task = tool({
    description: 'Have a sub-agent do a task, and get its report.',
    inputSchema: z.object({description: z.string()}),
    execute: ({description}) => session.delegate(child => runAgent(child, model, description)),
  });
  const readgate = await createMCPClient({transport: {type: 'http', url: session.mcp, headers: session.headers}});
  try {
    return (await generateText({model, prompt, tools: {...await readgate.tools(), task}, stopWhen: stepCountIs(50)})).text;
  } finally {
    await readgate.close();
  }
}
