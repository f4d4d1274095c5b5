# Read by build.sh, which sets the variables and stages the files.
name: wattlease
version: ${VERSION}
version_schema: none
arch: ${GOARCH}
section: admin
maintainer: The wattlease authors
license: Apache-2.0
description: |
  power manager for supercomputers
  Holds a machine under a hard power cap with expiring leases, and gives
  busy jobs the watts that idle ones do not need.
depends:
  - systemd | systemd-sysusers
  - ${LIBC}
contents:
  - {src: "${STAGE}", dst: /usr, type: tree, expand: true}
scripts:
  postinstall: packaging/debian/postinst.sh
  preremove: packaging/debian/prerm.sh
