apiVersion: v2
name: freshet
description: A vector search database on object storage, where a search reflects every acknowledged write
type: application
version: 0.1.0
appVersion: 0.1.0
