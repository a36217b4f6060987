# Publishes the program, the wheel and the image when a tag such as v0.1.0 is pushed. Started by hand, it only builds
# and tests them. It has never run. It needs an environment named `release`, which PyPI trusts to publish `freshet-db`.
name: release

on:
  push:
    tags: ["v*"]
  workflow_dispatch:

permissions:
  contents: read

jobs:
  build:
    # A program runs on no older glibc than it was built on.
    runs-on: ubuntu-22.04
    steps:
      - uses: actions/checkout@v4
      - uses: actions/setup-python@v5
        with:
          python-version: "3.11"
      - run: rustup toolchain install 1.95 --component llvm-tools && rustup default 1.95
      - run: scripts/build-release
      - name: Check that the tag names this version
        if: github.event_name == 'push'
        run: test -f "dist/freshet-${GITHUB_REF_NAME#v}-linux-x86_64.tar.gz"
      - name: Use them as a newcomer would
        run: |
          pip install turbopuffer pytest
          FRESHET_TEST_RELEASE=$PWD/dist pytest tests/package/test_release.py
      - uses: actions/upload-artifact@v4
        with:
          name: dist
          path: dist

  publish:
    if: github.event_name == 'push'
    needs: build
    runs-on: ubuntu-22.04
    environment: release
    permissions:
      contents: write
      id-token: write
      packages: write
    env:
      GH_TOKEN: ${{ github.token }}
    steps:
      - uses: actions/checkout@v4
      - uses: actions/download-artifact@v4
        with:
          name: dist
          path: dist
      # All is built before anything is published.
      - run: docker build --tag "ghcr.io/${GITHUB_REPOSITORY,,}:${GITHUB_REF_NAME#v}" .
      - run: mkdir wheels && cp dist/*.whl wheels
      - uses: pypa/gh-action-pypi-publish@release/v1
        with:
          packages-dir: wheels
      - name: Publish the image
        run: |
          docker login ghcr.io --username "$GITHUB_ACTOR" --password-stdin <<<"$GH_TOKEN"
          docker push "ghcr.io/${GITHUB_REPOSITORY,,}:${GITHUB_REF_NAME#v}"
      - run: gh release create "$GITHUB_REF_NAME" dist/* --verify-tag --notes-file CHANGELOG.md
