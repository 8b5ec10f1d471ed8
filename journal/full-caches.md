# A full cache costs only the sessions that do not fit

## The question for a separate machine
[fleet-stays-collapsed](bugs/fleet-stays-collapsed.md) needs six cores that nothing else uses, and the machine for development has none.
**Where does the time go after the wipe, and what does each cure gain by itself?** One machine with 32 cores answers that, with four clusters side by side on eight cores each.
