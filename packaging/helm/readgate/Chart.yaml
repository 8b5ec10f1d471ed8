apiVersion: v2
name: readgate
description: A gateway that rejects agents' commits made on stale reads
type: application
version: 0.1.0
# From 1.35 on, a pod has the label of its zone.
kubeVersion: ">=1.35.0-0"
