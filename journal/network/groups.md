# Groups: headers travel, and blocks stay

A narrow chain has few large gates, and lending sends every part of one through its owner's link, twice.
Groups are to replace it. Their first step is built: [a gate needs no whole site](../gate/no-whole-sites.md).
