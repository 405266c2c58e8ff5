apiVersion: v2
name: varve
description: A time-partitioned analytics cluster
version: 0.7.0
appVersion: 0.7.0
