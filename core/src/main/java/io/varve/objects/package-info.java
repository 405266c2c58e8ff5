/** Object storage as S3 offers it: put whole, get a range, list and delete. */
package io.varve.objects;
