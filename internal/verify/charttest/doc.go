// Package charttest runs the pods that the Helm chart renders, as real processes in Linux namespaces. It has only tests.
//
// A pod has the chart's arguments, environment, files and probes. Each start has a new IP and an empty /dev/shm.
// The tests need helm, ip and the right to make a user namespace, and are skipped without them.
// Those of rollouts and upgrades run no pods, and need etcd, kube-apiserver and kube-controller-manager too.
package charttest
