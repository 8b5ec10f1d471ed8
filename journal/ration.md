# Does the ration pay?

## The questions
[Sixty servers](sixty-servers.md) refused requests with a third of their cores idle, and the suspect was [admission's ration](overload.md#the-work-in-progress).

For one machine of 32 cores: what do real processes make at one, two and five times their capacity with the ration, without it, and with a looser aim?
For sixty servers, whose hosts steal time and whose requests pass several queues: does the same hold there, and does the lead leave a starved host?
