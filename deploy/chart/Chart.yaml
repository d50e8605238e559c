apiVersion: v2
name: custody
description: One site of a Custody federation, which is a zone with its workers, or a shard of the sink.
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.26.0-0"
