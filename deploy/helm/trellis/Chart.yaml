apiVersion: v2
name: trellis
description: Vector search over one graph on many servers
type: application
version: 0.1.0
appVersion: 0.1.0
kubeVersion: ">=1.30.0-0"
