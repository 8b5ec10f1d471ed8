# An overloaded cluster keeps its rate and its leader

## The problem
Past their capacity, sixty servers made fewer accepts, and not as many. Rejections rose from 10% of attempts to over 30%, and the lead moved from one busy node to another.
The roll call was the main cause, and has its own entries. This one is about the lead and about admission.

## A question for a quiet machine
Twelve nodes whose gateways have idle cores share a bottleneck. What share of their capacity do they keep at twice and five times the load, and does the lead stay? One machine of 32 cores answers that.
