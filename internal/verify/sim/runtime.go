package main

// runtimeEdits give testing/synctest what a simulation needs. They apply to the
// simulator's own build only; see package world for how they are used.
var runtimeEdits = []edit{
	// Goroutines belong to a process, which can be paused or killed, has a wall
	// clock of its own, and takes only itself down when it panics.
	after("runtime", "\tbubble  *synctestBubble\n", "process *SimProcess\n"),
	after("runtime", "newg.bubble = callergp.bubble\n", "newg.process, simStirred = callergp.process, true\n"),
	after("runtime", "\tgp.bubble = nil\n\tgp.fipsOnlyBypass = false\n", "gp.process = nil\n"),
	after("runtime", "between Ms here.\n\tmcall(park_m)\n", "if reason.isIdleInSynctest() && gp.bubble != nil { simCount(gp); simHold(gp) }\n"),
	{"runtime", "\t\treturn sec, nsec, 0\n", `
		if p := getg().process; p != nil { sec += p.WallOffsetNanos / 1e9 }
		return sec, nsec, bubble.now` + "\n"},

	// A timer's function runs in the process that set it.
	after("time", "func AfterFunc(d Duration, f func()) *Timer {\n", "if Bind != nil { f = Bind(f) }\n"),
	{"time", "func goFunc(", "var Bind func(func()) func()\nfunc goFunc("},

	// Time passes while a goroutine waits for a mutex, whose holder may be waiting
	// for a slow disk. And a goroutine can be stalled just before it takes one.
	after("runtime", "var isIdleInSynctest = [len(waitReasonStrings)]bool{\n",
		"waitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,\n"),
	after("sync", "func (m *Mutex) Lock() {\n", "if BeforeLock != nil { BeforeLock() }\n"),
	{"sync", "// A Mutex is a mutual exclusion lock.\n", "var BeforeLock func()\n"},

	// The seed decides all that is random: math/rand, hashing and the order of
	// maps, the choice in a select, and the order of timers that are due together.
	// The first goroutine draws from the same source, for the hash seeds that packages make as they start.
	{"runtime", "\tglobalRand.state.Init(*seed)\n", "globalRand.state.Init([32]byte{})\n"},
	after("runtime", "func rand() uint64 {\n", "if gp := getg(); (gp.bubble != nil || gp.goid == 1) && gp != gp.m.g0 { return simRand() }\n"),
	{"runtime", "j := cheaprandn(uint32(norder + 1))\n", "j := randn(uint32(norder + 1))\n"},
	{"runtime", "t.rand = cheaprand()\n", "t.rand = uint32(simRand())\n"},

	// A context's children are keyed by their addresses, which can differ between runs. So they are cancelled oldest first.
	after("context", "\t\"internal/reflectlite\"\n", "\"maps\"\n\"slices\"\n"),
	{"context", "\tchildren map[canceler]struct{} //", "adopted int\nchildren map[canceler]int //"},
	{"context", "make(map[canceler]struct{})", "make(map[canceler]int)"},
	{"context", "p.children[child] = struct{}{}", "p.adopted++; p.children[child] = p.adopted"},
	{"context", "for child := range c.children {", "for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"},

	// Real time decides nothing: no goroutine is preempted, not even in a system call,
	// one that yields goes to the back of its own queue, and mutexes measure starvation by the bubble's clock.
	after("runtime", "func Gosched() {\n", "if getg().bubble != nil { goyield(); return }\n"),
	after("runtime", "func retake(now int64) uint32 {\n", "if now != 0 { return 0 }\n"),
	after("runtime", "func internal_sync_nanotime() int64 {\n", "if b := getg().bubble; b != nil { return b.now }\n"),

	// The heap is large and seldom collected, so it gets huge pages.
	{"runtime", "\tif debug.disablethp != 0 {\n\t\tsysNoHugePageOS(v, n)\n", "if debug.disablethp == 0 { sysHugePageOS(v, n)\n"},

	// A run that spins is ended, with the stack of the goroutine that does.
	{"runtime", `{_SigNotify, "SIGXCPU:`, `{_SigThrow, "FAILED: one simulated second costs too much:`},
}
