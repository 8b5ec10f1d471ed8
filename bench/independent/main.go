// Command independent checks a readgate binary against its promises, as a black box. See the README.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
)

var (
	roomy   = []string{"--history-budget=64MiB"}
	racing  = []string{"--history-budget=64MiB", "--turns=false", "--read-scope=commit"}
	tiny    = []string{"--session-budget=128KiB", "--history-budget=1MiB", "--log-budget=8MiB", "--key-retention=5s", "--turns=false"}
	snug    = []string{"--session-budget=2MiB", "--history-budget=1MiB", "--log-budget=8MiB", "--key-retention=5s"}
	short   = []string{"--history-budget=64MiB", "--log-budget=8MiB"}
	words   = strings.Fields
	network = "cut! deaf! mute! one-link! no-inbound no-outbound big-packets! loss! loss-all loss-clients halves all-apart random-links chase-leader cut deaf mute"
	disks   = "kill pause! empty older older-live kill-all kill-all-one-empty kill-all-one-older rolling-restart rolling-empty new-host"
	overlap = "empty+second older+second kill+second cut-then-kill empty+loss lagging+empty! lagging+older! cut+rolling-empty"
	hosts   = "twin! much-older+second remove-while-cut! twin much-older+second! long-pause! remove-while-cut twin!"
	members = "add-remove add-remove+second lose-and-remove"
)

var scenarios = map[string]scenario{
	"v3":     {ledger: true, large: true, nodes: 3, replicas: 3, flags: roomy, faults: words("calm vouch vouch! kill vouch chaos vouch!")},
	"vl3":    {ledger: true, nodes: 3, replicas: 3, flags: roomy, faults: words("vouch-one-left vouch-older empty vouch-one-left! vouch-older! chaos")},
	"vl5":    {ledger: true, watched: true, nodes: 5, replicas: 5, flags: snug, faults: words("vouch-older vouch-one-left kill vouch-older! vouch-one-left! chaos")},
	"vg6":    {ledger: true, large: true, tls: true, nodes: 6, replicas: 3, flags: snug, settings: words("--groups=2"), faults: words("vouch vouch! chaos vouch vouch!")},
	"vlg3":   {ledger: true, nodes: 3, replicas: 3, flags: roomy, settings: words("--groups=1"), faults: words("vouch-older vouch-one-left kill vouch-older! vouch-one-left!")},
	"o3":     {ledger: true, large: true, tls: true, toggles: true, watched: true, nodes: 3, replicas: 3, flags: roomy, faults: words("calm kill! pause! cut! stutter flap blink chaos rolling-restart chaos")},
	"ow4":    {ledger: true, large: true, watched: true, nodes: 4, replicas: 3, flags: tiny, faults: words("calm kill! empty cut! stutter chaos kill-all older+second rolling-empty chaos")},
	"og8":    {ledger: true, large: true, tls: true, toggles: true, nodes: 8, replicas: 3, flags: tiny, settings: words("--groups=2"), faults: words("calm kill! stutter flap blink chaos regroup chaos long-cut chaos")},
	"vc3":    {ledger: true, large: true, loop: true, nodes: 3, replicas: 3, flags: roomy, faults: words(strings.Repeat("churn+vouch ", 8))},
	"vcg5":   {ledger: true, large: true, loop: true, nodes: 5, replicas: 5, flags: snug, settings: words("--groups=1"), faults: words(strings.Repeat("churn+vouch ", 6))},
	"vp3":    {ledger: true, large: true, nodes: 3, replicas: 3, flags: short, faults: words("pair+vouch calm pair+vouch")},
	"gu5":    {ledger: true, nodes: 5, replicas: 3, flags: roomy, settings: words("--groups=1"), faults: words("calm give-up calm give-up calm give-up calm give-up calm")},
	"set5":   {ledger: true, large: true, tuning: true, toggles: true, nodes: 5, replicas: 3, flags: append(words("--memory=128MiB"), tiny[:3]...), faults: words("calm calm kill! chaos stutter empty+second chaos blink older+second chaos")},
	"set3":   {ledger: true, large: true, tuning: true, tls: true, loop: true, nodes: 3, replicas: 3, flags: tiny[:3], faults: words("calm chaos power-all flap chaos rolling-empty chaos lose-answers")},
	"twin4":  {ledger: true, large: true, nodes: 4, replicas: 3, flags: roomy, faults: words("twin! remove-while-cut twin new-host add-remove+second")},
	"tomb6":  {ledger: true, toggles: true, sleep: 600, loop: true, nodes: 6, replicas: 3, flags: tiny, settings: words("--groups=2"), faults: words("calm calm calm calm calm calm chaos long-cut rolling-empty power-all add+chaos older+second remove+chaos power-all much-older+second chaos calm calm")},
	"lag3":   {ledger: true, large: true, loop: true, nodes: 3, replicas: 3, flags: short, faults: words("lagging+empty! lagging+older! amnesia! older-told! empty-told-restart! cut+rolling-empty much-older+second! lagging+empty older-told-restart! twin! kill-all-one-older")},
	"lagg6":  {ledger: true, large: true, tls: true, nodes: 6, replicas: 3, flags: tiny, settings: words("--groups=2"), faults: words("lagging+empty! lagging+older amnesia! cut+rolling-empty much-older+second lagging+empty lose-and-remove twin kill-all-one-empty")},
	"top5":   {tls: true, nodes: 5, replicas: 3, flags: snug, prune: true, hot: 12, settings: words("--groups=1"), faults: words("calm twin! loss-clients chaos+operator remove-while-cut blink lagging+empty! rolling-restart")},
	"h3":     {ledger: true, large: true, hasty: true, tls: true, nodes: 3, replicas: 3, flags: roomy, faults: words("calm calm calm stutter kill! stutter blink rolling-restart flap chaos")},
	"h9":     {ledger: true, large: true, hasty: true, nodes: 9, replicas: 3, flags: snug, settings: words("--groups=2"), faults: words("calm calm calm stutter kill! stutter blink rolling-restart random-links chaos")},
	"t3":     {tls: true, nodes: 3, replicas: 3, flags: roomy, faults: words("calm calm kill! cut! stutter lose-answers rolling-restart pause! chaos kill-all chaos")},
	"tgp5":   {tls: true, nodes: 5, replicas: 3, flags: snug, prune: true, settings: words("--groups=1"), faults: words("calm calm kill! chaos regroup rolling-restart empty+second chaos kill-all chaos")},
	"gp6":    {nodes: 6, replicas: 3, flags: tiny, prune: true, settings: words("--groups=2"), faults: words("calm chaos regroup long-cut rolling-empty chaos+operator older+second chaos")},
	"tg8":    {tls: true, nodes: 8, replicas: 3, flags: racing, settings: words("--groups=2"), faults: words("calm kill! stutter chaos flap blink rolling-restart chaos")},
	"n3":     {nodes: 3, replicas: 3, flags: roomy, faults: words("calm kill! cut! stutter lose-answers kill-all empty+second stop-all older pause! chase-leader")},
	"g6":     {nodes: 6, replicas: 3, flags: roomy, settings: words("--groups=2"), faults: words("calm kill! cut stutter pause kill-all empty+second older+second stop-all random-links regroup")},
	"gp4":    {nodes: 4, replicas: 3, flags: tiny, prune: true, settings: words("--groups=1"), faults: words("calm cut! kill lose-answers empty kill-all pause! older+second flap")},
	"g7":     {nodes: 7, replicas: 5, flags: racing, settings: words("--groups=1"), faults: words("kill! halves stutter empty+second add-remove kill-all-one-older lagging+empty!")},
	"fresh3": {nodes: 3, replicas: 3, flags: roomy, fresh: true, faults: words("calm calm calm stutter kill-all calm")},
	"n9":     {nodes: 9, replicas: 5, flags: roomy, faults: words("kill! long-cut stutter older+second kill-all-one-empty blink")},

	"l3":     {nodes: 3, replicas: 3, flags: roomy, faults: words("calm calm calm kill! chaos cut! flood+kill kill-all chaos")},
	"l5":     {nodes: 5, replicas: 5, flags: racing, faults: words("calm calm kill! chaos blink flood+chaos stop-all chaos")},
	"lg7":    {nodes: 7, replicas: 3, flags: roomy, settings: words("--groups=2"), faults: words("calm kill! chaos regroup chaos flood+kill kill-all")},
	"lp4":    {nodes: 4, replicas: 3, flags: snug, prune: true, faults: words("calm calm kill! chaos empty calm kill-all chaos")},
	"disk3":  {nodes: 3, replicas: 3, flags: roomy, loop: true, faults: words("stall-disk! full! slow-disks+power-all low-all full-all chaos flood+power-all chaos")},
	"diskg5": {nodes: 5, replicas: 3, flags: roomy, loop: true, settings: words("--groups=1"), faults: words("stall-disk full slow-disks+power-all full-all chaos flood+power-all chaos")},
	"full3":  {nodes: 3, replicas: 3, flags: roomy, loop: true, faults: words("full-all+restarts io-error! full-all+restarts io-error-all full-all+restarts io-error-all")},
	"fullg4": {nodes: 4, replicas: 3, flags: snug, prune: true, loop: true, settings: words("--groups=1"), faults: words("full-all+restarts io-error full-all+restarts io-error-all full-all+restarts")},
	"small4": {nodes: 4, replicas: 3, flags: words("--history-budget=64MiB --memory=128MiB"), faults: words("calm calm kill! calm chaos calm kill-all calm")},
	"ops5":   {nodes: 5, replicas: 3, flags: short, faults: words("chaos+operator add+chaos chaos+operator remove+chaos chaos+operator")},
	"ops7":   {nodes: 7, replicas: 5, flags: snug, prune: true, settings: words("--groups=2"), faults: words("chaos+operator remove+chaos chaos+operator add+chaos")},
	"ops4":   {nodes: 4, replicas: 3, flags: snug, prune: true, loop: true, faults: words("chaos+operator add+chaos chaos+operator remove+chaos slow-disks+power-all")},
	"c3":     {nodes: 3, replicas: 3, flags: short, loop: true, faults: words("chaos chaos chaos chaos chaos")},
	"owe6":   {nodes: 6, replicas: 3, flags: short, faults: words("arrears arrears+kill-all arrears+empty arrears+chaos")},
	"oweg7":  {nodes: 7, replicas: 3, flags: short, settings: words("--groups=2"), faults: words("arrears arrears+kill-all arrears+empty arrears+chaos")},

	"short3": {nodes: 3, replicas: 3, flags: roomy, faults: words("calm cut! deaf! mute loss kill! pause! empty+second older kill-all lagging+empty! chase-leader backup"), afterRestore: words("cut!")},
	"short7": {nodes: 7, replicas: 5, flags: racing, faults: words("cut! mute! halves empty+second older random-links add-remove kill-all")},
	"shortp": {nodes: 3, replicas: 3, flags: tiny, prune: true, faults: words("calm cut! empty kill-all deaf older+second calm")},

	"power3": {nodes: 3, replicas: 3, flags: roomy, loop: true, faults: words("power! power-all pause! power+second power-all cut! lose-answers power-all")},
	"power6": {nodes: 6, replicas: 3, flags: tiny, prune: true, loop: true, faults: words("power! power-all pause! power-all power+second power-all")},
	"moves4": {nodes: 4, replicas: 3, flags: tiny, prune: true, loop: true, faults: words("calm add+power-all pause! add+power-all power+second add+power-all calm")},
	"flap3":  {nodes: 3, replicas: 3, flags: roomy, faults: words("flap blink flap kill! flap")},
	"flap6":  {nodes: 6, replicas: 3, flags: racing, faults: words("flap blink kill! flap")},
	"hot3":   {nodes: 3, replicas: 3, hot: 30, flags: roomy, faults: words("calm flap kill! blink cut! halves all-apart rolling-restart loss-all")},
	"hot6":   {nodes: 6, replicas: 3, hot: 30, flags: roomy, faults: words("calm flap kill! blink long-cut! halves add-remove+second rolling-restart loss-all")},
	"gray3":  {nodes: 3, replicas: 3, flags: roomy, faults: words("long-big-packets! long-loss! big-packets! long-loss! loss-all long-big-packets!")},
	"power7": {nodes: 7, replicas: 5, flags: tiny, prune: true, loop: true, faults: words("power-all calm power! blink power+second add+power-all long-cut! lagging+older! power-all")},
	"pair3":  {nodes: 3, replicas: 3, flags: tiny, prune: true, loop: true, faults: words("pair cut! power-all")},
	"r3":     {nodes: 3, replicas: 3, flags: roomy, faults: words("calm kill! cut! pause! lose-answers kill-all empty+second older chase-leader")},
	"r5":     {nodes: 5, replicas: 5, flags: racing, faults: words("kill! cut! lose-answers pause! kill-all older+second random-links mute!")},
	"rp":     {nodes: 3, replicas: 3, flags: tiny, prune: true, faults: words("calm cut! kill! lose-answers empty kill-all pause! older+second")},
	"r7":     {nodes: 7, replicas: 5, flags: roomy, faults: words("kill! halves lose-answers empty+second add-remove kill-all")},
	"r13":    {nodes: 13, replicas: 3, flags: racing, faults: words("kill! cut! lose-answers pause! lose-and-remove kill-all")},

	"calm":     {nodes: 3, replicas: 3, flags: roomy, faults: words("calm calm quiet-backup"), afterRestore: words("calm")},
	"network3": {nodes: 3, replicas: 3, flags: roomy, faults: words(network)},
	"network6": {nodes: 6, replicas: 3, flags: racing, faults: words(network + " long-cut")},
	"network7": {nodes: 7, replicas: 5, flags: roomy, faults: words(network + " long-cut")},
	"disks3":   {nodes: 3, replicas: 3, flags: racing, faults: words(disks + " " + overlap + " " + members + " backup"), afterRestore: words("cut! empty+second")},
	"disks6":   {nodes: 6, replicas: 3, flags: roomy, faults: words(disks + " " + overlap + " " + members + " backup"), afterRestore: words("cut! empty+second")},
	"disks7":   {nodes: 7, replicas: 5, flags: racing, faults: words(disks + " " + overlap + " " + members)},
	"prune3":   {nodes: 3, replicas: 3, flags: tiny, prune: true, faults: words("calm calm cut! deaf mute! pause! loss-all random-links kill-all rolling-empty " + overlap)},
	"prune6":   {nodes: 6, replicas: 3, flags: tiny, prune: true, faults: words("calm calm cut! long-cut halves pause! random-links kill-all add-remove " + overlap)},
	"upgrade3": {nodes: 3, replicas: 3, flags: roomy, old: true, faults: words("calm calm calm upgrade-after-kill calm rolling-empty kill-all")},
	"upgrade6": {nodes: 6, replicas: 3, flags: roomy, old: true, faults: words("calm calm calm upgrade-after-stop calm rolling-empty kill-all")},
	"told":     {nodes: 3, replicas: 3, flags: roomy, faults: words("older-told! empty-told-restart! older-told-restart! calm")},
	"revoke":   {nodes: 3, replicas: 3, flags: roomy, faults: words(strings.Repeat("revoke+cut ", 12))},
	"hosts3":   {nodes: 3, replicas: 3, flags: racing, faults: words(hosts)},
	"hosts6":   {nodes: 6, replicas: 3, flags: roomy, faults: words(hosts)},
	"mixed3":   {nodes: 3, replicas: 3, flags: racing, faults: mixed(), afterRestore: words("chase-leader")},
	"mixed6":   {nodes: 6, replicas: 3, flags: racing, faults: mixed(), afterRestore: words("chase-leader")},
	"mixed7":   {nodes: 7, replicas: 5, flags: roomy, faults: mixed()},
	"late":     {nodes: 6, replicas: 3, flags: roomy, faults: words("two-waits! two-waits! two-waits!")},
	"amnesia":  {nodes: 3, replicas: 3, flags: roomy, faults: words("amnesia! calm")},
}

// mixed draws faults at random, with the overlapping ones most likely.
func mixed() (names []string) {
	all := words(strings.Join([]string{network, disks, overlap, overlap, members, "twin much-older+second older-told empty-told-restart"}, " "))
	for range 26 {
		names = append(names, pick(all))
	}
	return append(names, "backup")
}

func main() {
	names := flag.String("run", "n3,g6,gp4", "scenarios, with commas between")
	faultList := flag.String("faults", "", "faults to use in place of each scenario's own, with commas between")
	out := flag.String("out", "", "directory for records and logs (default: a new temporary one, deleted if all is well)")
	oldBin := flag.String("old", "", "an earlier binary, for the upgrade scenarios")
	agents := flag.Int("agents", 78, "agents in each scenario")
	families := flag.Int("families", 6, "families of long sessions in each scenario")
	ballast := flag.Int("ballast", 30, "the percentage of the other sessions that keep to a node, and are made long by reads of shards that never change")
	think := flag.Int("think", 6, "their mean think time, in ms")
	pace := flag.Int("pace", 1, "how many times longer to wait between the probes that start by the clock")
	tmpfs := flag.Bool("tmpfs", false, "keep the nodes' data in memory, so that syncs are quick and the load is higher")
	together := flag.Int("together", 2, "scenarios at once")
	recheck := flag.Bool("check", false, "the argument is a record: check it again")
	doctored := flag.Bool("doctor", false, "the arguments are clean records: doctor them, and expect violations")
	inside := flag.Bool("inside", false, "internal: run one scenario in these namespaces")
	flag.Parse()
	if flag.NArg() == 0 && !*doctored {
		must(fmt.Errorf("usage: promises [flags] READGATE-BINARY"))
	}
	arg, err := filepath.Abs(flag.Arg(0))
	must(err)
	switch {
	case *recheck:
		ops, err := load(arg)
		must(err)
		v := check(ops)
		v.print(os.Stdout)
		fmt.Printf("%d violations in %d requests\n", v.count(), v.Requests)
		os.Exit(min(v.count(), 1))
	case *doctored:
		caught, tried := doctor(flag.Args())
		fmt.Printf("%d of %d doctored records caught\n", caught, tried)
		os.Exit(min(tried-caught, 1))
	case *inside:
		if os.Getpid() != 1 {
			must(fmt.Errorf("-inside is only for the kit's own namespaces"))
		}
		sc := scenarios[*names]
		sc.agents, sc.think, sc.tmpfs, sc.families, sc.ballast, sc.pace = *agents, *think, *tmpfs, *families, *ballast, *pace
		if *faultList != "" {
			sc.faults, sc.afterRestore = strings.Split(*faultList, ","), nil
			if slices.ContainsFunc(sc.faults, func(f string) bool { return strings.Contains(f, "backup") }) {
				sc.afterRestore = words("calm")
			}
		}
		os.Exit(min(play(sc, *out, arg, *oldBin), 1))
	}

	if *oldBin != "" {
		*oldBin, err = filepath.Abs(*oldBin)
		must(err)
	}
	temporary := *out == ""
	if temporary {
		*out, err = os.MkdirTemp("", "promises")
		must(err)
	}
	*out, err = filepath.Abs(*out)
	must(err)
	self, err := os.Executable()
	must(err)
	var (
		wg                              sync.WaitGroup
		mu                              sync.Mutex
		requests, faults, broken, fails int
		records                         []string
	)
	slots := make(chan int, *together)
	for _, name := range strings.Split(*names, ",") {
		if sc, ok := scenarios[name]; !ok || (sc.old || sc.rolls) && *oldBin == "" {
			must(fmt.Errorf("no scenario %q, or it needs -old", name))
		}
		slots <- 1
		wg.Go(func() {
			defer func() { <-slots }()
			dir := filepath.Join(*out, name)
			must(os.MkdirAll(*out, 0o755))
			must(os.Mkdir(dir, 0o755))
			log, err := os.Create(filepath.Join(dir, "run.log"))
			must(err)
			defer log.Close()
			// The namespaces, and every process in them, end with this child.
			cmd := exec.Command("unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", self, "-inside",
				"-run", name, "-faults", *faultList, "-out", dir, "-old", *oldBin, "-agents", fmt.Sprint(*agents), "-think", fmt.Sprint(*think), "-families", fmt.Sprint(*families), "-ballast", fmt.Sprint(*ballast), "-pace", fmt.Sprint(*pace), fmt.Sprint("-tmpfs=", *tmpfs), arg)
			cmd.Stdout, cmd.Stderr = log, log
			cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
			runErr := cmd.Run()
			var v Verdict
			b, err := os.ReadFile(filepath.Join(dir, "verdict.json"))
			mu.Lock()
			defer mu.Unlock()
			if err != nil || json.Unmarshal(b, &v) != nil {
				fmt.Printf("== %s did not finish (%v); see %s\n", name, runErr, log.Name())
				os.RemoveAll(filepath.Join(dir, "nodes"))
				fails++
				return
			}
			fmt.Printf("== %s: %d requests, %d violations\n", name, v.Requests, v.count())
			v.Notes = nil
			v.print(os.Stdout)
			requests, faults, broken = requests+v.Requests, faults+len(v.Faults), broken+v.count()
			records = append(records, filepath.Join(dir, "record.jsonl.gz"))
		})
	}
	wg.Wait()
	if *names == flag.Lookup("run").DefValue {
		caught, tried := doctor(records)
		fmt.Printf("%d of %d doctored records caught\n", caught, tried)
		fails += tried - caught
	}
	if broken+fails > 0 || !temporary {
		fmt.Println("records and logs:", *out)
	} else {
		os.RemoveAll(*out)
	}
	fmt.Printf("%d violations in %d requests under %d faults\n", broken, requests, faults)
	if broken > 0 {
		os.Exit(1)
	} else if fails > 0 {
		os.Exit(2)
	}
}
