/** What stream tasks and pushes both need from outside, and the uploading of their segments. */
package io.varve.writer.env;
